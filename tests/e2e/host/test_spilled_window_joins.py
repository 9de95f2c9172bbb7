"""Windows and window joins that do not fit in memory are answered by plans that spill."""

import numpy as np
import pyarrow as pa
import pytest

from harness.cluster import Cluster
from support.sql import ask, publish_rows

pytestmark = pytest.mark.release_only

ROWS, SYMBOLS = 7_000_000, 2


@pytest.fixture(scope="module")
def host(tmp_path_factory):
    """Each symbol has a row every other second, and every thousandth row has no time."""
    folder, ids = tmp_path_factory.mktemp("spilled"), np.arange(ROWS)
    seconds = pa.array(ids - ROWS // 2, mask=ids % 1000 == 0)
    times = seconds.cast(pa.timestamp("s", "UTC")).cast(pa.timestamp("ns", "UTC"))
    rows = pa.table({"id": ids, "sym": ids % SYMBOLS, "n": seconds, "ts": times})
    with Cluster(folder / "cluster", memory_limit="400M", threads=1) as cluster:
        publish_rows(cluster, folder, "ticks", rows, "--keep-encoding", row_group_size=50_000)
        yield cluster.host
    assert not cluster.crashes()


HAS_TIME = np.arange(ROWS) % 1000 != 0
MATCHES = sum(HAS_TIME & np.r_[[False] * back, HAS_TIME[:-back]] for back in (2, 4))
BY_NUMBER = "q.n >= t.n - 4 AND q.n < t.n"


@pytest.mark.parametrize(
    ("tables", "window", "rows"),
    [
        ("ticks t JOIN ticks q", "q.ts >= t.ts - INTERVAL 4 SECOND AND q.ts < t.ts", MATCHES),
        ("ticks t LEFT JOIN ticks q", BY_NUMBER, np.maximum(MATCHES, 1)),
        ("ticks q JOIN ticks t", BY_NUMBER, MATCHES),
        ("ticks t ANTI JOIN ticks q", BY_NUMBER, MATCHES == 0),
    ],
)
def test_a_spilled_window_join_ends(host, tables, window, rows):
    """To test all pairs would take hours."""
    sql = f"SELECT count(*), sum(t.id)::BIGINT FROM {tables} ON t.sym = q.sym AND {window}"
    assert host.rows(sql, "--timeout=240s") == [[rows.sum(), rows @ np.arange(ROWS)]]


def test_the_last_rows_of_a_joins_many_groups_spill(host):
    pairs = "ticks t JOIN ticks q ON t.id // 2 = q.id // 2"
    lasts = f"SELECT t.id, last(q.id ORDER BY q.id // 2) AS x FROM {pairs} GROUP BY t.id"
    assert host.rows(f"SELECT count(*) FILTER (x = id | 1) FROM ({lasts})") == [[ROWS]]


def test_a_window_sees_in_time_that_its_partitions_are_too_many(host):
    before = ask(host, "SELECT lag(id) OVER (PARTITION BY id // 14 ORDER BY id) FROM ticks")[0]
    assert np.array_equal(before.drop_null(), np.flatnonzero(np.arange(ROWS) % 14) - 1)


@pytest.mark.parametrize(
    ("start", "end", "pairs"),
    [
        ("t.ts", "t.ts::DATE + INTERVAL 12 HOUR", 4 + 3 + 2 + 1),
        ("t.ts::DATE + INTERVAL 11 HOUR", "t.ts::DATE + INTERVAL 12 HOUR", 7 * 2),
    ],
)
def test_a_window_up_to_a_time_of_day_spills(host, start, end, pairs):
    fills = (
        "(SELECT id // 7 AS ticket, make_timestamp((9 + id % 7) * 3_600_000_000) AS ts FROM ticks)"
    )
    on = f"t.ticket = q.ticket AND q.ts BETWEEN {start} AND {end}"
    assert host.rows(f"SELECT count(*) FROM {fills} t JOIN {fills} q ON {on}") == [
        [pairs * ROWS // 7]
    ]


def test_a_few_numbered_rows_of_a_large_join_need_no_room(make_cluster, tmp_path):
    cluster, ids = make_cluster(memory_limit="400M", disk_budget="20M"), np.arange(50_000)
    publish_rows(cluster, tmp_path, "trades", pa.table({"id": ids, "sym": ids % 50}))
    sql = "SELECT row_number() OVER (), lag(b.id) OVER (), a.id, b.id FROM trades a JOIN trades b USING (sym)"
    assert cluster.host.rows(f"{sql} LIMIT 2 OFFSET 999") == [
        [1000, 49_900, 0, 49_950],
        [1001, 49_950, 1, 1],
    ]


def test_a_few_numbered_rows_of_a_huge_join_need_no_sort(make_cluster, tmp_path):
    cluster = make_cluster(memory_limit="400M", disk_budget="100M", threads=2)
    ids = np.arange(200_000)
    publish_rows(cluster, tmp_path, "trades", pa.table({"id": ids, "sym": ids % 50}))
    sql = "SELECT row_number() OVER (), a.id, b.id FROM trades a JOIN trades b USING (sym) LIMIT 5"
    assert cluster.host.rows(sql) == [[n + 1, 0, 50 * n] for n in range(5)]
    assert cluster.host.cpu_seconds() < 2 * 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the index finds that row")
def test_a_join_with_the_prevailing_row_spills(host):
    on = "t.sym = q.sym AND q.id BETWEEN prevailing(t.id - 1) AND t.id"
    answer = host.query(f"SELECT count(*) FROM ticks t JOIN ticks q ON {on}")
    assert answer.get("rows") == [[2 * ROWS - SYMBOLS]], answer


MOMENTS = "stddev(id) + avg(id / 2) + skewness(id) + kurtosis(id) + corr(id, sym)"


@pytest.mark.parametrize("call", ["mode(id % 3)", MOMENTS], ids=["mode", "moments"])
def test_many_groups_with_large_states_are_answered(host, call):
    sql = f"SELECT count(x) FROM (SELECT {call} AS x FROM ticks WHERE id < 3e6 GROUP BY id // 10)"
    assert host.rows(sql) == [[300_000]]


def test_the_states_of_a_rolling_beta_leave_room_for_its_join(host):
    """To make all pairs would take hours."""
    sql = """SELECT count(x) FROM (SELECT corr(q.id, q.n) + regr_slope(q.id, q.n) AS x
        FROM (FROM ticks WHERE id % 100 = 50 AND id < 2e6) t JOIN (FROM ticks WHERE id < 2e6) q
        ON t.sym = q.sym AND q.id BETWEEN t.id - 2_000_000 AND t.id
        GROUP BY t.id)"""
    assert host.rows(sql, "--timeout=120s") == [[20_000]]
