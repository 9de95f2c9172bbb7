"""Windows and bars leave very many scattered keys to the engine, and give the same rows."""

import numpy as np
import pyarrow as pa
import pytest

from support.sql import ask, plain_duckdb, publish_rows, rows_of

ROWS = 120_000
STEPS = "SELECT n - lag(n) OVER (PARTITION BY {} ORDER BY ts) AS step FROM t"


@pytest.fixture(scope="module")
def engines(shared_cluster, tmp_path_factory):
    n = np.arange(ROWS)
    keys = np.random.default_rng(0).integers(0, ROWS, ROWS)
    rows = pa.table({"n": n, "ts": n.astype("datetime64[s]"), "key": keys, "few": n // 9000})
    publish_rows(shared_cluster, tmp_path_factory.mktemp("lake"), "t", rows)
    plain = plain_duckdb()
    plain.register("t", rows)
    return shared_cluster.host, plain


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT sum(step)::BIGINT FROM ({STEPS.format('key')} UNION ALL SELECT 1)",
        f"SELECT n FROM t UNION ALL FROM ({STEPS.format('key')}) WHERE step > 0",
        "SELECT key, epoch(time_bucket(INTERVAL 1 DAY, ts)), max(n) FROM t GROUP BY key,"
        " time_bucket(INTERVAL 1 DAY, ts)",
        "SELECT n FROM t UNION ALL SELECT max(n) FROM t GROUP BY key, date_trunc('hour', ts)",
    ],
)
def test_no_row_is_lost_or_given_twice(engines, sql):
    host, plain = engines
    assert sorted(rows_of(ask(host, sql))) == sorted(rows_of(plain.sql(sql).to_arrow_table()))


@pytest.mark.parametrize(("key", "merges"), [("few", True), ("key", False)])
def test_a_window_under_a_union_is_chosen_by_a_sample(engines, key, merges):
    plan = engines[0].rows(f"EXPLAIN ANALYZE SELECT 1 UNION ALL {STEPS.format(key)}")
    assert (" WINDOW " not in str(plan)) == merges  # as the engine's own is called
