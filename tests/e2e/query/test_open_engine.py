"""Known bugs of the SQL engine. Each test asks for what should happen."""

import contextlib
import json

import psycopg
import pyarrow as pa
import pytest

from harness.postgres import postgres_for
from support.sql import QueryFailed, ask, publish_rows


@pytest.mark.xfail(strict=True, reason="the scan tests the JSON, and the guard runs above it")
def test_a_condition_on_two_columns_guards_a_test_of_json(shared_cluster, tmp_path):
    rows = pa.table({"a": [1, 2], "b": [1, 3], "payload": ['{"qty": 1}', "N/A"]})
    publish_rows(shared_cluster, tmp_path, "events", rows)
    sql = "SELECT count(*) FROM events WHERE (a = 1 OR b = 1) AND (payload->>'qty') = '1'"
    assert shared_cluster.host.query(sql).get("rows") == [[1]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a subquery is joined to every row")
def test_a_filter_guards_a_subquery(shared_cluster):
    rows = "(VALUES ('7'), ('N/A')) v(code)"
    sql = f"SELECT sum((SELECT code::INT)) FILTER (code <> 'N/A') FROM {rows}"
    done = shared_cluster.host.run("query", sql, check=False)
    assert done.returncode == 0, done.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bare key is the left side's")
def test_having_may_name_a_key_of_using_without_its_table(shared_cluster):
    rows = "range(2) t(k) JOIN range(2) u(k) USING (k)"
    sql = f"SELECT u.k, count(*) FROM {rows} GROUP BY ALL HAVING k = 1"
    done = shared_cluster.host.run("query", sql, "--format=csv", check=False)
    assert done.stdout.splitlines()[1:] == ["1,1"], done.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="keys are matched as written")
def test_having_may_name_a_structs_field_in_another_way(shared_cluster):
    sql = "SELECT s.a, count(*) FROM (SELECT {'a': 1} AS s) GROUP BY ALL HAVING s['a'] = 1"
    done = shared_cluster.host.run("query", sql, "--format=csv", check=False)
    assert done.stdout.splitlines()[1:] == ["1,1"], done.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an alias is pasted as it is written")
def test_a_lambda_takes_no_name_from_an_alias_that_it_reads(shared_cluster):
    sql = "SELECT 5 AS x, x * 2 AS y, list_transform([1], lambda x: y)"
    assert shared_cluster.host.rows(sql) == [[5, 10, [10]]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a name is misread, or ignored")
@pytest.mark.parametrize(
    "sql, right",
    [
        ("SELECT fdiv(8, 2) = fdiv(y := 8, x := 2) FROM range(1) GROUP BY fdiv(8, 2)", False),
        ("SELECT ARRAY(SELECT * REPLACE -x AS x FROM range(2) t(x) ORDER BY x)", [-1, 0]),
        ("FROM query('SELECT pow(y := 3, x := 2)')", 8),
        ("SELECT lag(1, default_value := 0) OVER ()", 0),
        ("WITH t AS MATERIALIZED (FROM t) SELECT max(x) FROM t", 1),
    ],
)
def test_a_name_means_what_it_says(cluster, tmp_path, sql, right):
    publish_rows(cluster, tmp_path, "t", pa.table({"x": [1]}))
    done = cluster.host.run("query", sql, "--format=json", check=False)
    assert "by position" in done.stderr or (
        done.returncode == 0 and json.loads(done.stdout)["rows"] == [[right]]
    )


@pytest.mark.xfail(strict=True, raises=QueryFailed, reason="its first step gets no parameters")
def test_a_pivot_finds_its_columns_beside_a_cte_with_a_parameter(shared_cluster):
    sql = "WITH c AS (SELECT ? AS n, 'b' AS k) PIVOT c ON k"
    assert ask(shared_cluster.host, sql, params=[5]).to_pylist() == [{"n": 5, "b": 1}]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a key comes before an alias")
def test_having_reads_an_aggregates_alias_in_a_part_that_is_spelled_like_a_key(shared_cluster):
    sql = "SELECT abs(x), sum(x) AS x FROM (VALUES (3), (3)) t(x) GROUP BY 1 HAVING abs(x) > 4"
    assert shared_cluster.host.rows(sql) == [[3, 6]]


@pytest.mark.xfail(strict=True, raises=QueryFailed, reason="both sides must fit 38 digits")
def test_a_quoted_number_may_have_many_places(shared_cluster):
    sql = "SELECT x > '1e-37' AS b FROM range(50, 51) t(x)"
    assert ask(shared_cluster.host, sql).to_pylist() == [{"b": True}]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the arrow passes for a lambda")
def test_having_applies_an_arrow_once_if_its_alias_hides_its_column(shared_cluster):
    sql = """SELECT j->'a' AS j FROM (SELECT '{"a": 1}' AS j) GROUP BY 1 HAVING (j->'a') = '1'"""
    assert ask(shared_cluster.host, sql).num_rows == 1


@pytest.mark.xfail(strict=True, raises=QueryFailed, reason="the arrow passes for a lambda")
@pytest.mark.parametrize("item, key", [("upper(j->k)", "j->k"), ("(SELECT upper(j->'a'))", "j")])
def test_an_arrow_in_an_argument_finds_its_key(shared_cluster, item, key):
    sql = f"""SELECT {item} AS v FROM (SELECT '{{"a": 1}}' AS j, 'a' AS k) GROUP BY {key}"""
    assert ask(shared_cluster.host, sql).to_pylist() == [{"v": "1"}]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no name matches any name")
def test_a_struct_keeps_its_field_name_beside_a_key_that_names_none(shared_cluster):
    sql = "SELECT struct_pack(z := x) FROM range(1) t(x) GROUP BY struct_pack(x), x"
    assert shared_cluster.host.rows(sql) == [[{"z": 0}]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no column is found to name it")
def test_a_function_of_columns_keeps_the_name_of_a_replaced_one(shared_cluster):
    sql = "SELECT max(COLUMNS(* REPLACE (x * 2 AS x))) FROM range(2) t(x)"
    assert ask(shared_cluster.host, sql).column_names == ["x"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the added key tells rows apart")
def test_a_distinct_array_on_the_port_is_distinct_or_refused(shared_cluster):
    sql = "SELECT ARRAY(SELECT DISTINCT unnest(ARRAY[7]) FROM generate_series(1, 2) n ORDER BY n)"
    with (
        postgres_for(shared_cluster.host) as port,
        psycopg.connect(port.address, autocommit=True) as db,
        contextlib.suppress(psycopg.ProgrammingError, psycopg.NotSupportedError),
    ):
        assert db.execute(sql).fetchall() == [([7],)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an outer column comes first")
def test_localtimestamp_is_no_column_on_the_port(shared_cluster):
    sql = 'SELECT (SELECT localtimestamp) FROM (SELECT 1 AS "localtimestamp") x'
    with postgres_for(shared_cluster.host) as port, psycopg.connect(port.address) as db:
        assert db.execute(sql).fetchall() != [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a constant keeps its places")
def test_a_number_in_a_column_of_text_is_compared_whole(shared_cluster):
    sql = "SELECT 1 FROM (SELECT 2.25 AS px) JOIN (SELECT '2.254' AS p) ON px = p"
    assert ask(shared_cluster.host, sql).num_rows == 0
