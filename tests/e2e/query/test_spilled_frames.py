"""A moving frame of floats has the same bits in our window operator and in the engine's.

The engine's takes over when a query must spill, or when a window has a call that ours lacks.
"""

import numpy as np
import psycopg
import pyarrow as pa
import pytest

from harness.cluster import Cluster
from harness.postgres import postgres_for
from support.sql import ask, plain_duckdb, publish_rows

ROWS = 60_000
SHARED = (
    *("sum(x)", "avg(x)", "stddev(x)", "var_pop(x)", "corr(x, y)", "covar_samp(x, y)"),
    *("sum(x) FILTER (id % 3 > 0)", "avg(small)", "min(zero)", "max(zero::FLOAT)"),
)
WEIGHTED = ("ema(x, 0.1)", "ema_stddev(x, ts, 40)", "time_weighted_avg(x, ts)")
MOMENTS = (
    *(f"{name}(x)" for name in ("sem", "skewness", "kurtosis", "kurtosis_pop")),
    *(f"regr_{name}(x, y)" for name in ("slope", "intercept", "r2", "sxx", "syy", "sxy")),
)
ENGINES_OWN = ("product(y)", "regr_avgx(x, y)", "fsum(x)", "sum(DISTINCT x)")
SLIDING = (
    "ROWS 2 PRECEDING",
    "ROWS 99 PRECEDING",
    "ROWS 20000 PRECEDING",
    "ROWS UNBOUNDED PRECEDING",
    "ROWS BETWEEN 70 PRECEDING AND 5 PRECEDING",
    "ROWS BETWEEN 3 FOLLOWING AND 40 FOLLOWING",
    "ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
    "RANGE 150 PRECEDING",
    "RANGE UNBOUNDED PRECEDING",
)
OTHERS = (
    "GROUPS 30 PRECEDING",
    "ROWS BETWEEN 50 PRECEDING AND 50 FOLLOWING EXCLUDE CURRENT ROW",
    "RANGE BETWEEN 90 PRECEDING AND 20 FOLLOWING EXCLUDE TIES",
    "ROWS BETWEEN id * 7919 % 60 PRECEDING AND id % 11 FOLLOWING",
)


def ticks(count):
    random = np.random.default_rng(1)
    columns = {
        "id": np.arange(count),
        "k": random.choice(6, count, p=[0.75, 0.2, 0.02, 0.02, 0.009, 0.001]),
        "ts": np.cumsum(random.integers(0, 3, count)),
        "x": pa.array(random.lognormal(0, 2, count), mask=random.random(count) < 0.05),
        "y": random.normal(size=count),
        "small": random.integers(-9999, 9999, count, np.int16),
        "zero": random.choice([0.0, -0.0], count),
    }
    return pa.table(columns)


@pytest.fixture(scope="module")
def host(tmp_path_factory):
    folder = tmp_path_factory.mktemp("frames")
    with Cluster(folder / "cluster", threads=3, reuse=False) as cluster:
        publish_rows(cluster, folder, "t", ticks(ROWS), row_group_size=7000)
        publish_rows(cluster, folder, "finer", ticks(ROWS), row_group_size=900)
        yield cluster.host
    assert not cluster.crashes()


def query(calls, frame, table="t", keys="PARTITION BY k"):
    columns = ", ".join(f"{call} OVER w" for call in calls)
    return f"SELECT k, {columns} FROM {table} WINDOW w AS ({keys} ORDER BY ts {frame}) ORDER BY id"


def assert_same_bits(calls, one, other):
    def bits(column):
        return column.cast(pa.float64()).fill_null(-1.5).to_numpy().view(np.int64)

    differ = [
        call for i, call in enumerate(calls, 1) if not np.array_equal(bits(one[i]), bits(other[i]))
    ]
    assert (differ, len(one) > 0) == ([], True)


def has_our_operator(host, sql):
    return "_WINDOW" in ask(host, f"EXPLAIN (ANALYZE, FORMAT JSON) {sql}")[1][0].as_py()


@pytest.mark.parametrize("keys", ["PARTITION BY k", "PARTITION BY k % 2, k::VARCHAR", ""])
@pytest.mark.parametrize("frame", SLIDING)
def test_both_operators_and_any_row_groups_give_the_same_bits(host, frame, keys):
    calls = (*SHARED, *WEIGHTED, *MOMENTS[1:5], "median(x)", "quantile_cont(x, 0.3)")
    ours, engines = (query(all, frame, keys=keys) for all in (calls, (*calls, "ntile(2)")))
    assert [has_our_operator(host, sql) for sql in (ours, engines)] == [True, False]
    answer = ask(host, ours)
    assert_same_bits(calls, answer, ask(host, engines))
    assert_same_bits(calls, answer, ask(host, query(calls, frame, "finer", keys)))


@pytest.mark.parametrize("frame", [SLIDING[1], *OTHERS])
def test_a_partition_rounds_alike_whatever_others_share_its_sort(host, frame):
    calls = (*SHARED, *WEIGHTED, *MOMENTS[1:5], *ENGINES_OWN)
    keys = "PARTITION BY k, ts // 1500"
    together = ask(host, query(calls, frame, keys=keys))
    alone = ask(host, query(calls, frame, "(FROM t WHERE k = 1)", keys))
    assert_same_bits(calls, alone, together.filter(together["k"].to_numpy() == 1))


@pytest.mark.parametrize("frame", [SLIDING[1], SLIDING[7], OTHERS[3]])
def test_so_does_one_on_the_postgresql_port(host, frame):
    calls = ("sum(x)", "avg(x)", "stddev(x)", "avg(y::REAL)")
    keys = "PARTITION BY k, ts - ts % 1500"
    with postgres_for(host) as port, psycopg.connect(port.address) as link:
        together, alone = (
            link.execute(query(calls, frame, table, keys), binary=True).fetchall()
            for table in ("t", "(SELECT * FROM t WHERE k = 1) AS one")
        )
    assert alone == [row for row in together if row[0] == 1] != []
    own = ask(host, query(calls[:1], frame, "(FROM t WHERE k = 1)", keys))[1].to_pylist()
    assert [row[1] for row in alone] == pytest.approx(own, rel=1e-12)


@pytest.mark.parametrize("frame", [*SLIDING, *OTHERS])
def test_the_engines_operator_gives_duckdbs_values(host, frame):
    calls = (*SHARED, "ntile(2)")
    plain = plain_duckdb()
    plain.execute("PRAGMA enable_optimizer")
    plain.register("t", ticks(ROWS))
    sql = query(calls, frame)
    if frame.startswith("ROWS"):
        sql = sql.replace("ORDER BY ts", "ORDER BY ts, id")
    right, answer = plain.execute(sql).fetch_arrow_table(), ask(host, sql)
    for i, call in enumerate(SHARED, 1):
        assert answer[i].is_null() == right[i].is_null(), call
        np.testing.assert_allclose(answer[i], right[i], rtol=1e-7, atol=1e-7, err_msg=call)


@pytest.mark.parametrize("rows", [0, 1, 2, 3, 4, 37])
@pytest.mark.parametrize(
    "table", ["t", "(SELECT * REPLACE (id // 3 % 2 AS x, id // 5 AS y) FROM t)"]
)
def test_a_fold_of_moments_is_near_the_exact_form(host, table, rows):
    """An offset that is not a constant gets exact states."""
    folded, exact = (
        ask(host, query(MOMENTS, f"ROWS {offset} PRECEDING", f"(FROM {table} WHERE id < 3000)"))
        for offset in (rows, f"{rows} + id // 9000000 + (y > 1e9)::INTEGER")
    )
    for i, call in enumerate(MOMENTS, 1):
        assert folded[i].is_null() == exact[i].is_null(), call
        np.testing.assert_allclose(folded[i], exact[i], rtol=1e-8, atol=1e-8, err_msg=call)


@pytest.mark.release_only
def test_a_spill_changes_no_bit(make_cluster, tmp_path):
    cluster = make_cluster(threads=1, reuse=False)
    ids = np.arange(6_000_000)
    rows = pa.table({"id": ids * 7919 % len(ids), "x": ids % 9973 / 7})
    publish_rows(cluster, tmp_path, "t", rows, row_group_size=100_000)
    calls = ("sum(x)", "stddev(x)", "ema(x, 0.1)")
    sql = f"""SELECT id, {", ".join(f"{call} OVER w" for call in calls)} FROM t
        WINDOW w AS (PARTITION BY id % 50 ORDER BY id ROWS 99 PRECEDING)
        QUALIFY id % 6007 = 0 ORDER BY id"""
    roomy = ask(cluster.host, sql)
    assert has_our_operator(cluster.host, sql)
    cluster.host.restart(memory_limit="300M")
    assert not has_our_operator(cluster.host, sql)
    assert_same_bits(calls, roomy, ask(cluster.host, sql))
