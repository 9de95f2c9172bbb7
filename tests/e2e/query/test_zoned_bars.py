"""With a zone, a bar starts whenever the clock shows a multiple of its width, or jumps over one."""

from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pytest

from support.publishing import write

MINUTE, MONDAY = timedelta(minutes=1), datetime(2000, 1, 3)
CHANGES = [
    ("America/New_York", "2024-03-10"),
    ("America/New_York", "2024-11-03"),
    ("America/New_York", "1968-10-27"),
    ("Europe/Berlin", "2024-10-27"),
    ("Australia/Lord_Howe", "2024-04-06"),
    ("America/Havana", "2024-03-10"),
    ("Pacific/Apia", "2011-12-30"),
]


def starts_of(times, zone, width):
    """Watches the clock minute by minute."""
    start, before = None, None
    for time in times:
        bar, past = divmod(time.astimezone(zone).replace(tzinfo=None) - MONDAY, width)
        if not past or (before is not None and bar > before):
            start = time.timestamp()
        before = bar
        yield start


@pytest.mark.parametrize(("zone", "day"), CHANGES)
def test_bars_follow_the_clock(shared_cluster, tmp_path, zone, day):
    midnight, table = (
        datetime.fromisoformat(day).replace(tzinfo=UTC),
        f"t{CHANGES.index((zone, day))}",
    )
    times = [midnight + step * MINUTE for step in range(-3000, 3000)]
    shared_cluster.publish(
        table,
        *(
            write(tmp_path / f"{at}.parquet", ts=times[at : at + 200])
            for at in range(2000, 6000, 200)
        ),
    )
    for minutes in (1, 7, 30, 60, 90, 120, 240, 1440):
        starts = [*starts_of(times, ZoneInfo(zone), minutes * MINUTE)][2000:]
        bar = f"time_bucket(INTERVAL {minutes} MINUTE, ts, '{zone}')"
        assert shared_cluster.host.rows(f"SELECT epoch({bar}) FROM {table}") == [
            [s] for s in starts
        ]
        pruned = f"SELECT count(*) FROM {table} WHERE {bar} = to_timestamp({starts[1400]})"
        assert shared_cluster.host.rows(pruned) == [[starts.count(starts[1400])]]
