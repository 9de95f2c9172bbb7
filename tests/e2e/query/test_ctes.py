"""CTEs that are materialized: their rows' order, and those inside a correlated subquery."""

import itertools
import sqlite3

import numpy as np
import pyarrow as pa
import pytest

from support.sql import ask, publish_rows, rows_of


def test_rows_keep_the_tables_order(make_cluster, tmp_path):
    cluster = make_cluster(threads=4, reuse=False)
    ids = np.arange(400_000)
    publish_rows(cluster, tmp_path, "t", pa.table({"id": ids}), row_group_size=5000)
    kept = "WITH c AS MATERIALIZED (SELECT id FROM t WHERE id % 7 = 3)"
    for sql in (
        f"{kept} FROM c",
        f"{kept}, d AS MATERIALIZED (FROM c) FROM d",
        "WITH c AS MATERIALIZED (FROM t WHERE id % 7 = 3 AND id < 200000 UNION ALL FROM t WHERE id % 7 = 3 AND id >= 200000) FROM c",
    ):
        for _ in range(3):
            assert np.array_equal(ask(cluster.host, sql)["id"], ids[3::7]), sql


TABLE = "t(a, b, c) AS (VALUES (1, 1, 1), (1, 2, 2), (1, 2, 3), (2, 1, 3), (2, 3, 1), (3, 3, 2), (3, 1, 2))"
OWN = [
    "a = o.a",
    "a = o.a AND b <= o.b",
    "b <> o.b OR c = o.c",
    "EXISTS (SELECT 1 FROM t i WHERE i.a > t.b)",
]
READS = [
    "SELECT sum(EXISTS (SELECT 1 FROM own e WHERE e.c < x.c)) FROM own x",
    "SELECT sum((SELECT count(*) FROM own e WHERE e.b = x.b AND e.c >= x.c)) FROM t x",
    "SELECT sum((SELECT sum(e.c) FROM own e WHERE e.b >= o.b) + x.a) FROM t x",
    "SELECT (SELECT count(*) FROM own WHERE c = o.c)",
    "SELECT count(*) FROM own x WHERE c NOT IN (SELECT nullif(a, 3) FROM own)",
    "SELECT count(*) FROM t x WHERE o.c IN (SELECT b FROM own)",
    "SELECT count(*) FROM own x WHERE c + 1 IN (SELECT c FROM own)",
    "SELECT count(*) FROM t x WHERE x.c IN (SELECT e.b FROM own e WHERE e.c <> x.a)",
    "SELECT sum((SELECT sum((SELECT count(*) FROM own e WHERE e.c <= y.c)) FROM own y WHERE y.b <= x.b)) FROM own x",
]


@pytest.mark.parametrize("how", ["", "MATERIALIZED"])
def test_subqueries_of_a_correlated_cte_agree_with_sqlite(shared_cluster, how):
    oracle = sqlite3.connect(":memory:")
    for own, reads in itertools.product(OWN, READS):
        sql = f"WITH {TABLE} SELECT (WITH own AS {{}} (SELECT * FROM t WHERE {own}) {reads}) + 0 FROM t o ORDER BY a, b, c"
        right = [list(row) for row in oracle.execute(sql.format(""))]
        assert rows_of(ask(shared_cluster.host, sql.format(how))) == right, sql
    oracle.close()
