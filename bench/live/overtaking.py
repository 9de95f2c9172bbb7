"""Slow queries on a host whose dashboard asks for the latest version without rest."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import lacuna
from bench.live.answers import DAY_SO_FAR, Answer, check
from bench.live.feeds import TODAY, TOTALS
from bench.live.stage import Stage

OLD_ROWS = 4_000_000
# It is true of every row, and slow. Each query has another salt, so it reuses no other's work.
SLOW = "md5(cents::VARCHAR || size || ?) <> ''"
NUMBERED = "(SELECT *, row_number() OVER () AS place FROM ticks) WHERE place > 0 AND"
# What each kind reads, and at which version.
KINDS = {
    "history": (f"ticks WHERE ts < '{TODAY}' AND", None),
    "aggregate": ("ticks WHERE", None),
    "window": (NUMBERED, None),
    "window_at_start": (NUMBERED, ":start"),
}


def race_dashboard(stage: Stage, kind: str) -> dict[str, float]:
    host = lacuna.connect(socket=stage.cluster.host.socket)
    source, at = KINDS[kind]
    sql = f"SELECT {TOTALS} FROM {source} {SLOW} GROUP BY 1 ORDER BY 1"
    quick, quick_s, slow, slow_s, runs = [], [], [], [], []

    def poll() -> None:
        while stage.feeding():
            sent = time.monotonic()
            quick.append(Answer.of(host.sql(DAY_SO_FAR)))
            quick_s.append(quick[-1].time - sent)

    stage.begin()
    stage.await_share(0.05)
    with ThreadPoolExecutor() as pool:
        polling = pool.submit(poll)
        for salt in itertools.takewhile(lambda _: stage.feeding(), itertools.count()):
            sent = time.monotonic()
            try:
                result = host.sql(sql, [str(salt)], at=at)
                slow.append(Answer.of(result))
                runs.append(result.stats["attempts"])
            except lacuna.Stale as refusal:
                if refusal.reason != "overtaken":
                    raise
            slow_s.append(time.monotonic() - sent)
        polling.result()
    writes, channels = stage.writes(), stage.load.channels
    assert all(answer.rows[-1, 0] == channels for answer in slow), "the day before is missing"
    for answers in [quick, slow] if kind == "history" else [quick + slow]:
        check(answers, writes, channels)
    return {
        "queries": len(slow_s),
        "refused": len(slow_s) - len(slow),
        "most_runs": max(runs, default=0),
        "slowest_s": max(slow_s),
        "dashboard_max_s": max(quick_s),
    }
