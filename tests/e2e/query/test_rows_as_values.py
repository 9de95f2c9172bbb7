"""count(t.*), and rows in an IN list, against SQLite."""

import sqlite3

import pyarrow as pa
import pytest

from support.sql import QueryFailed, ask, publish_rows, rows_of

TABLES = {
    "s": [(1, 1), (2, None), (3, 3), (None, None)],
    "t": [(1, None), (1, 5), (4, 4), (None, None)],
    "u": [(1, 5), (3, 1), (None, 5)],
}


@pytest.fixture(scope="module")
def both(shared_cluster, tmp_path_factory):
    folder, sqlite = tmp_path_factory.mktemp("rows"), sqlite3.connect(":memory:")
    for name, rows in TABLES.items():
        publish_rows(
            shared_cluster, folder, name, pa.table(list(zip(*rows, strict=True)), ["k", "v"])
        )
        sqlite.execute(f"CREATE TABLE {name} (k, v)")
        sqlite.executemany(f"INSERT INTO {name} VALUES (?, ?)", rows)

    def compare(ours, theirs):
        right = [list(row) for row in sqlite.execute(theirs)]
        assert sorted(rows_of(ask(shared_cluster.host, ours)), key=str) == sorted(right, key=str), (
            ours
        )

    return compare


@pytest.mark.parametrize(
    "source",
    [
        "s JOIN t ON s.k = t.k",
        "s LEFT JOIN t USING (k)",
        "s RIGHT JOIN t ON s.k = t.k",
        "s FULL JOIN t ON s.k = t.k",
        "s LEFT JOIN t ON s.k IS NOT DISTINCT FROM t.k",
        "s LEFT JOIN t ON false",
        "s LEFT JOIN t ON t.k BETWEEN s.k - 1 AND s.k",
        "s LEFT JOIN t ON s.k = t.k RIGHT JOIN u ON u.k = s.k",
        "u LEFT JOIN (s LEFT JOIN t ON s.k = t.k) ON u.k = s.k",
    ],
)
def test_a_tables_count_leaves_out_the_rows_that_it_lacks(both, source):
    for sql in [
        "SELECT count(s.*), count(t.*), count(*) FROM {}",
        "SELECT s.k, count(t.*) FILTER (WHERE s.v > 0) FROM {} GROUP BY 1 HAVING count(t.*) < 2",
        "SELECT s.k, count(t.*) OVER (PARTITION BY s.k) FROM {}",
        "SELECT k, (SELECT count(t.*) FROM {} WHERE s.k = o.k) FROM s o",
    ]:
        both(sql.format(source), sql.format(source).replace(".*", ".rowid"))


def test_other_kinds_of_table_and_join_are_counted_too(both):
    both(
        "WITH w AS (FROM t) SELECT count(a.*), count(b.*) FROM w a LEFT JOIN w b ON a.v = b.k",
        "SELECT 4, 1",
    )
    both("SELECT count(t.*) FROM s ASOF LEFT JOIN t ON s.k > t.k", "SELECT 2")
    both("SELECT count(u.*) FROM s POSITIONAL JOIN u", "SELECT 3")
    both("SELECT count(r.*) FROM s LEFT JOIN range(3) r(k) USING (k)", "SELECT 2")
    both(
        "SELECT count(l.*) FROM s LEFT JOIN LATERAL (FROM t WHERE t.k = s.k LIMIT 1) l ON true",
        "SELECT 1",
    )


@pytest.mark.parametrize("call", ["count(nobody.*)", "json_array(t.*)", "list_value(t.*)"])
def test_a_tables_star_is_never_dropped(both, call):
    with pytest.raises(QueryFailed):
        both(f"SELECT {call} FROM t", "SELECT 1")


@pytest.mark.parametrize(
    "items",
    [
        "(1, 5)",
        "(1, 5), (4, 5)",
        "(1, NULL), (4, 4)",
        "(v, k), (9, 9)",
        "(1, 5), (2, 5), (3, 5), (4, 5), (5, 5), (6, 5)",
    ],
)
def test_a_null_in_a_row_can_leave_its_place_in_a_list_unknown(both, items):
    for sql in [
        "SELECT k, v, (k, v) IN ({}) FROM t",
        "SELECT k, v FROM t WHERE (k, v) NOT IN ({})",
    ]:
        both(sql.format(items), sql.format(f"VALUES {items}"))


def test_a_deletion_spares_a_row_whose_place_in_a_list_is_unknown(shared_cluster, tmp_path):
    publish_rows(shared_cluster, tmp_path, "kept", pa.table({"k": [1, 1, 2], "v": [5, None, 5]}))
    shared_cluster.run("publish", "kept", "--delete-where", "(k, v) NOT IN ((1, 5), (3, 5))")
    assert shared_cluster.host.rows("FROM kept") == [[1, 5], [1, None]]


def test_a_long_list_of_rows_is_searched_and_not_tried_item_by_item(shared_cluster):
    items = ", ".join(f"('s{n}', {n})" for n in range(10_000))
    rows = "SELECT 's' || n AS s, if(n % 2 = 0, n, NULL) AS k FROM range(1000000) r(n)"
    sql = f"SELECT (s, k) IN ({items}), count(*) FROM ({rows}) GROUP BY 1 ORDER BY 1"
    assert rows_of(ask(shared_cluster.host, sql)) == [[False, 990_000], [True, 5000], [None, 5000]]
