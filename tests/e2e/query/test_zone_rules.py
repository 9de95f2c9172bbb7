"""The engine's time zones against Python's reading of the same release of the rules."""

from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import pytz

from support.sql import ask, rows_of


def test_the_rules_are_named(shared_cluster):
    assert rows_of(ask(shared_cluster.host, "SELECT zone_rules_version()")) == [
        [pytz.OLSON_VERSION]
    ]


def offsets(host, name, seconds):
    sql = "SELECT epoch(timezone($1, to_timestamp(s)))::BIGINT - s FROM unnest($2::BIGINT[]) t(s)"
    return ask(host, sql, params=[name, seconds])[0].to_pylist()


def changes_in(year, offset_at):
    """The last second before each change of the clocks, and the first after it."""
    start = int(datetime(year, 1, 1, tzinfo=UTC).timestamp())
    for low in range(start, start + 360 * 86_400, 20 * 86_400):
        high = low + 20 * 86_400
        if offset_at(low) == offset_at(high):
            continue
        while high - low > 1:
            middle = (low + high) // 2
            low, high = (middle, high) if offset_at(middle) == offset_at(low) else (low, middle)
        yield from (low, high)


def test_every_zone_has_its_offsets(shared_cluster):
    for name in pytz.all_timezones:
        with pytz.open_resource(name) as file:
            zone = ZoneInfo.from_file(file)

        def offset_at(second, zone=zone):
            return int(datetime.fromtimestamp(second, zone).utcoffset().total_seconds())

        seconds = list(range(-(2**32), 2**33, 2**27))
        for year in (1945, 2026, 2027, 2037, 2038, 2040, 2100):
            seconds += changes_in(year, offset_at)
        assert offsets(shared_cluster.host, name, seconds) == list(map(offset_at, seconds)), name
