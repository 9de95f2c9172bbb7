"""Known bugs of the SQL engine. Each test asks for what should happen."""

import pyarrow as pa
import pytest
from sql_support import publish_rows


@pytest.mark.xfail(strict=True, reason="the scan tests the JSON, and the guard runs above it")
def test_a_condition_on_two_columns_guards_a_test_of_json(shared_cluster, tmp_path):
    rows = pa.table({"a": [1, 2], "b": [1, 3], "payload": ['{"qty": 1}', "N/A"]})
    publish_rows(shared_cluster, tmp_path, "events", rows)
    sql = "SELECT count(*) FROM events WHERE (a = 1 OR b = 1) AND (payload->>'qty') = '1'"
    assert shared_cluster.host.query(sql).get("rows") == [[1]]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the CTE is renamed, and the name is not"
)
@pytest.mark.parametrize("call", ["open_count()", "labelled('orders')"])
def test_a_macro_keeps_a_cte_that_a_default_or_a_bare_name_means(cluster, tmp_path, call):
    publish_rows(cluster, tmp_path, "orders", pa.table({"is_open": [True, False, False]}))
    body = "WITH orders AS (FROM main.orders WHERE is_open) SELECT"
    (tmp_path / "m.sql").write_text(f"""
        CREATE MACRO size_of(t) AS (SELECT count(*) FROM query_table(t));
        CREATE MACRO open_count(t := 'orders') AS TABLE {body} count(*) AS n FROM query_table(t);
        CREATE MACRO labelled(label) AS TABLE {body} label, size_of(orders) AS n;
    """)
    cluster.host.run("define", tmp_path / "m.sql")
    assert cluster.host.rows(f"SELECT n FROM {call}") == [[1]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the macro's CTE keeps its name")
@pytest.mark.parametrize("call", ["captioned('orders')", "counted('FROM orders')"])
def test_a_table_that_an_argument_names_in_text_is_the_callers(cluster, tmp_path, call):
    publish_rows(cluster, tmp_path, "orders", pa.table({"is_open": [True, False, False]}))
    body = "WITH orders AS (FROM main.orders WHERE is_open) SELECT"
    (tmp_path / "m.sql").write_text(f"""
        CREATE MACRO captioned(t) AS TABLE {body} format('{{}} open orders', count(*)),
            (SELECT count(*) FROM query_table(t)) AS n FROM orders;
        CREATE MACRO counted(q) AS TABLE {body} count(*),
            (SELECT count(*) FROM query(q)) AS n FROM orders;
    """)
    cluster.host.run("define", tmp_path / "m.sql")
    assert cluster.host.rows(f"SELECT n FROM {call}") == [[3]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the host does not see that it lists")
@pytest.mark.parametrize("sql", ["SHOW ALL", "SHOW -- them", "FROM (SHOW) LIMIT 9"])
def test_every_bare_show_lists_the_views(cluster, tmp_path, sql):
    (tmp_path / "v.sql").write_text("CREATE VIEW v AS SELECT 1")
    cluster.host.run("define", tmp_path / "v.sql")
    assert cluster.host.rows(sql) == [["v"]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a window's own order is not guarded")
def test_a_filter_guards_the_order_inside_a_window_aggregate(shared_cluster):
    rows = "(VALUES ('7'), ('N/A')) v(code)"
    sql = f"SELECT list(code ORDER BY code::INT) FILTER (code <> 'N/A') OVER () FROM {rows}"
    done = shared_cluster.host.run("query", sql, check=False)
    assert done.returncode == 0, done.stderr
