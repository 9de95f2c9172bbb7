"""Replays, windows and ASOF joins of tables that fit neither a host's memory nor its spill."""

import numpy as np
import pyarrow as pa
import pytest

from harness.cluster import Cluster
from support.sql import ask, publish_rows

pytestmark = pytest.mark.release_only

DAYS, SYMBOLS, TICKS = 4, 50, 40_000
ROWS = DAYS * SYMBOLS * TICKS
LATE_TICK = 777


@pytest.fixture(scope="module", params=["by symbol", "by time"])
def host(request, tmp_path_factory):
    """Each symbol has one row at each time. Those of one time come in a late file.

    `id` counts the rows by time, and among ties in the table's order. With `noise` the table is
    larger than the disk budget.
    """
    folder, draw = tmp_path_factory.mktemp("streamed"), np.random.default_rng(1)
    days = np.arange(ROWS).reshape(DAYS, TICKS, SYMBOLS)
    files = [(day.T if request.param == "by symbol" else day).ravel() for day in days]
    files = [*(ids[ids // SYMBOLS != LATE_TICK] for ids in files), days[0, LATE_TICK]]
    settings = {"memory_limit": "400M", "disk_budget": "12M", "threads": 2, "reuse": False}
    encodings = dict.fromkeys(["id", "ts"], "DELTA_BINARY_PACKED")
    options = {"row_group_size": 50_000, "use_dictionary": ["sym"], "column_encoding": encodings}
    with Cluster(folder / "cluster", **settings) as cluster:
        for ids in files:
            noise = draw.integers(1 << 16, size=len(ids), dtype=np.int32)
            rows = pa.table({"id": ids, "sym": ids % SYMBOLS, "ts": ids // SYMBOLS, "noise": noise})
            publish_rows(
                cluster, folder, "ticks", rows, "--keep-encoding", compression="zstd", **options
            )
        yield cluster.host
    assert not cluster.crashes()


def test_a_replay(host):
    rows = ask(host, "SELECT id, sym, ts, noise FROM ticks ORDER BY ts")
    assert np.array_equal(rows["id"].to_numpy(), np.arange(ROWS))


def test_a_replay_in_which_a_whole_day_ties(host):
    sql = f"SELECT id, sym, ts FROM ticks ORDER BY ts // {TICKS} DESC"
    stored = ask(host, "SELECT id FROM ticks")["id"].to_numpy()
    right = stored[np.argsort(-(stored // (TICKS * SYMBOLS)).astype(np.int8), kind="stable")]
    assert np.array_equal(ask(host, sql)["id"].to_numpy(), right)


@pytest.mark.parametrize("step", ["id - lag(id) OVER w", "lead(id) OVER w - id"])
def test_a_window(host, step):
    sql = f"""SELECT count(step), min(step), max(step), max(noise) > 0 FROM (
        SELECT noise, {step} AS step FROM ticks WINDOW w AS (PARTITION BY sym ORDER BY ts))"""
    assert host.rows(sql) == [[ROWS - SYMBOLS, SYMBOLS, SYMBOLS, True]]


def test_lead_keeps_the_order_of_ties(host):
    """The late tick is the second of its pair anyway."""
    sql = """SELECT min(step), max(step), max(noise) > 0 FROM (
        SELECT noise, lead(id) OVER (PARTITION BY sym ORDER BY ts // 2) - id AS step FROM ticks)"""
    assert host.rows(sql) == [[SYMBOLS, SYMBOLS, True]]


def test_a_markout(host):
    sql = """SELECT count(*) FILTER (q.id - t.id = 5 * 50), count(*), max(q.noise - t.noise) > 0
        FROM ticks t ASOF JOIN ticks q ON t.sym = q.sym AND t.ts + 5 >= q.ts"""
    assert host.rows(sql) == [[ROWS - 5 * SYMBOLS, ROWS, True]]


def test_a_few_rows_are_joined_with_all_of_history(host):
    sql = f"""SELECT count(*) FILTER (q.id = t.ts * 50 + t.sym) FROM (
        SELECT ts, ts % 50 AS sym FROM range(0, {DAYS * TICKS}, 101) times(ts)) t
        ASOF JOIN ticks q ON t.sym = q.sym AND t.ts >= q.ts"""
    assert host.rows(sql) == [[DAYS * TICKS // 101 + 1]]
