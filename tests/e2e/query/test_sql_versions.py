"""Versions that the SQL itself names, and the rows added since one."""

import json

import pytest

from support.publishing import write


def publish(cluster, tmp_path, table, name, values, *flags):
    return cluster.publish(table, write(tmp_path / f"{name}.parquet", x=values), *flags)


@pytest.fixture(scope="module")
def tokens(shared_cluster, tmp_path_factory):
    """Version 2 adds a file, and version 3 corrects it."""
    folder = tmp_path_factory.mktemp("files")
    changes = [("a", [1, 2]), ("b", [3, 4]), ("b", [3, 5], "--remove=b.parquet")]
    return [publish(shared_cluster, folder, "t", *change) for change in changes]


def test_one_query_shows_what_a_correction_changed(shared_cluster, tokens):
    reply = shared_cluster.host.query("FROM t AT (VERSION => 2) EXCEPT ALL FROM t")
    assert reply["rows"] == [[4]]
    assert reply["versions"] == {"t": tokens[2], "t@2": tokens[1]}
    assert list(reply["releases"]) == ["t"]
    both = "SELECT count(*) FROM t a AT (VERSION => 1) JOIN t b AT (VERSION => 2) USING (x)"
    reply = shared_cluster.host.query(both)
    assert (reply["rows"], reply["versions"]) == ([[2]], {"t@1": tokens[0], "t@2": tokens[1]})
    explained = json.loads(shared_cluster.host.run("explain", both, "--json").stdout)
    assert explained["tables"]["t"]["files"] <= 2
    assert tokens[1] in shared_cluster.host.run("explain", both).stdout


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(t.x) FROM {}",
        "SELECT (SELECT sum(x) FROM {})",
        "SELECT 3 ORDER BY 1 + (SELECT sum(x) FROM {})",
        "SELECT 3 GROUP BY ALL HAVING 3 = (SELECT sum(x) FROM {})",
        "WITH c AS (FROM {}) SELECT sum(a.x) FROM c a JOIN c b USING (x)",
        "WITH c AS NOT MATERIALIZED (FROM {}) SELECT sum(a.x) FROM c a JOIN c b USING (x)",
        "WITH RECURSIVE c(n) AS (SELECT sum(x) FROM {} UNION FROM c) FROM c",
        "SELECT sum(x) FROM query('FROM {}')",
        "SELECT sum(x) FROM query('FROM query(''FROM {}'')')",
        "SELECT s FROM (VALUES ((SELECT sum(x) FROM {}))) v(s)",
        "SELECT sum(s) FROM unnest((SELECT list(x) FROM {})) u(s)",
        "SELECT max::INT + 1 FROM (SUMMARIZE FROM {})",
        "SELECT length(list_value(*COLUMNS(*))) + 1 FROM (PIVOT {} ON x USING count(*))",
        "SELECT sum(v) FROM (UNPIVOT {} ON x INTO NAME n VALUE v)",
        "SELECT sum(x) FROM range(1) r, LATERAL (FROM {} WHERE x > r.range)",
    ],
)
def test_the_clause_holds_wherever_it_stands(shared_cluster, tokens, sql):
    reply = shared_cluster.host.query(sql.format("t AT (VERSION => 1)"))
    assert (reply["rows"], reply["versions"]) == ([[3]], {"t": tokens[0]})


def test_a_version_may_be_a_token_an_expression_or_a_parameter(shared_cluster, tokens):
    host = shared_cluster.host
    for version in (f"'{tokens[1]}'", "'2'", "'T@2'", "1 + 1"):
        assert host.rows(f"SELECT sum(x) FROM T AT (VERSION => {version})", at="t@1") == [[10]]
    assert host.rows("SELECT sum(x) FROM t AT (VERSION => ?)", "--params=[2]") == [[10]]


@pytest.mark.parametrize(
    ("sql", "complaint"),
    [
        ("FROM t AT (VERSION => 9)", "t@9|version 9"),
        ("FROM t AT (VERSION => 0)", "not a version"),
        ("FROM t AT (VERSION => NULL)", "NULL"),
        ("FROM t AT (VERSION => 1.5)", "not a version"),
        ("FROM t AT (VERSION => 'u@1')", "not a version of"),
        ("FROM tt AT (VERSION => 1)", "did you mean 't'|no table"),
        ("FROM t AT (TIMESTAMP => 'infinity')", "No version has the time"),
        ("FROM rows_since('t', 9)", "t@9|version 9"),
    ],
)
def test_a_bad_version_is_an_error_and_never_the_latest(shared_cluster, tokens, sql, complaint):
    done = shared_cluster.host.run("query", sql, check=False)
    assert done.returncode == 1 and any(part in done.stderr for part in complaint.split("|"))
