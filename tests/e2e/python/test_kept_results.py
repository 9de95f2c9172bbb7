"""A result that stays on the host under a name."""

import json
import pickle

import pytest

import lacuna
from harness.program import wait_until


def rows(result):
    return [list(row.values()) for row in result.to_arrow().to_pylist()]


def test_an_answer_names_the_versions_behind_a_kept_result(shared_cluster, append):
    host = lacuna.connect(shared_cluster.host.config)
    first = append(shared_cluster, "kept_from", 1)
    assert host.keep("Old", "FROM kept_from WHERE x > ?", [0])["versions"] == {"kept_from": first}
    host.keep("twice", "SELECT 2 * x AS x FROM old")
    second = append(shared_cluster, "kept_from", 5)

    alone = host.sql("FROM twice")
    assert (rows(alone), alone.versions) == ([[2]], {"kept_from": first})
    both = host.sql("SELECT sum(x) FROM (FROM twice UNION ALL FROM kept_from)")
    assert (rows(both), both.versions) == ([[8]], {"kept_from": second, "kept_from@1": first})
    assert json.loads(both.schema.metadata[b"lacuna.versions"]) == both.versions
    assert host.sql("SELECT 1").versions == {}

    host.keep("twice", "FROM kept_from")
    assert rows(host.snapshot("kept_from").sql("FROM twice")) == [[1], [5]]
    host.forget("twice")
    with pytest.raises(lacuna.QueryError, match="twice"):
        host.sql("FROM twice")


def test_a_table_with_a_named_version_is_not_hidden(shared_cluster, append):
    host = lacuna.connect(shared_cluster.host.config)
    append(shared_cluster, "hidden", 1)
    dataset, snapshot = host.dataset("hidden"), host.snapshot("hidden")
    host.keep("hidden", "SELECT 2 AS x")
    assert rows(host.sql("FROM hidden")) == [[2]]
    assert rows(snapshot.sql("FROM hidden")) == [[1]]
    assert dataset.to_table().to_pylist() == [{"x": 1}]


def test_values_and_order_are_kept(shared_cluster):
    host = lacuna.connect(shared_cluster.host.config)
    query = """SELECT i, make_timestamp_ns(i) AS ts, 'é' || i AS text, [i, NULL] AS list,
        {'a': i / 3} AS pair, i::DECIMAL(20, 3) AS exact FROM range(200000) t(i) ORDER BY hash(i)"""
    host.keep("many", query)
    assert host.sql("FROM many").to_arrow().equals(host.sql(query).to_arrow())


def test_other_clients_do_not_see_it(shared_cluster):
    host = lacuna.connect(shared_cluster.host.config)
    host.keep("secret", "SELECT 1")
    for other in (lacuna.connect(shared_cluster.host.config), pickle.loads(pickle.dumps(host))):
        with pytest.raises(lacuna.QueryError, match="secret"):
            other.sql("FROM secret")


def test_results_count_against_a_limit_until_their_connection_ends(cluster):
    cluster.host.restart(memory_limit="1G")
    large = "FROM range(10000000)"
    first, second = (lacuna.connect(cluster.host.config) for _ in range(2))
    first.keep("large", large)

    def fits():
        try:
            return second.keep("large", large)
        except lacuna.QueryError as error:
            if error.reason != "too_large":
                raise

    assert not fits()
    del first
    wait_until(fits, "room")

    cluster.host.restart()
    with pytest.raises(lacuna.QueryError, match="keep them again"):
        second.sql("FROM large")
    second.keep("small", "SELECT 7")
    assert rows(second.sql("FROM small")) == [[7]]


@pytest.mark.parametrize(
    "value",
    [
        "sum(250)",
        "[{'total': sum(250), 'ts': make_timestamp_ns(1), 'zoned': '2027-01-05'::TIMESTAMPTZ_NS}]",
        "MAP {'a': sum(1)}",
        """'{"a": 1}'::JSON""",
        "'00000000-0000-0000-0000-000000000001'::UUID",
        "'b'::ENUM('b', 'a')",
        "7::UHUGEINT",
        "7::BIGNUM",
        "'0101'::BIT",
        "row(1, 'a')",
        "union_value(a := sum(1))",
        "'A' COLLATE nocase",
    ],
)
def test_a_kept_result_has_the_types_of_its_query(shared_cluster, value):
    host = lacuna.connect(shared_cluster.host.config, time_zone="Asia/Tokyo")
    query = "FROM typed SELECT " + ("v = 'a'" if "COLLATE" in value else "typeof(v), v::TEXT")
    right = rows(host.sql(f"WITH typed AS (SELECT {value} AS v) {query}"))
    host.sql(f"SELECT {value} AS v")  # An answer that the host remembers has no types.
    for _ in range(2):
        host.keep("typed", f"SELECT {value} AS v")
        assert rows(host.sql(query)) == right


def test_a_lost_result_does_not_give_way_to_the_table_that_it_hid(cluster, append):
    host = lacuna.connect(cluster.host.config)
    for x in (1, 2):
        append(cluster, "t", x)
    host.keep("t", "FROM t WHERE x > 1")
    cluster.host.restart()
    for _ in range(2):
        with pytest.raises(lacuna.QueryError, match="gone"):
            host.keep("copy", "FROM t")
        host.keep("other", "SELECT 7")
        with pytest.raises(lacuna.QueryError, match="kept as 't' is gone"):
            host.sql("FROM t")
        assert rows(host.sql("FROM other")) == [[7]]
    host.keep("t", "FROM t WHERE x > 1")
    assert rows(host.sql("FROM t")) == [[2]]
    host.forget("other")
    cluster.host.restart()
    host.forget("t")
    assert rows(host.sql("FROM t")) == [[1], [2]]


def test_a_name_that_is_computed_finds_it(shared_cluster, append):
    host = lacuna.connect(shared_cluster.host.config)
    append(shared_cluster, "computed", 1)
    host.keep("computed", "SELECT 2")
    assert rows(host.sql("FROM query_table(?)", ["computed"])) == [[2]]
    assert rows(host.sql("FROM query('FROM com' || 'puted')")) == [[2]]


def test_a_column_of_its_name_does_not_bring_its_versions(shared_cluster, append):
    host = lacuna.connect(shared_cluster.host.config)
    append(shared_cluster, "unread", 1)
    host.keep("total", "FROM unread")
    read = host.sql("FROM unread").versions
    for _ in range(3):  # A known answer too.
        for sql in ("SELECT 1 AS total", "WITH total AS (SELECT 1) FROM total"):
            assert host.sql(sql).versions == {}
        assert host.sql("SELECT x AS total FROM own", tables={"own": {"x": [1]}}).versions == {}
        for sql in ("FROM TOTAL", "PIVOT total ON x", "FROM query('FROM to' || 'tal')"):
            answer = host.sql(sql, tables={"own": {"x": [1]}})
            assert rows(answer) and answer.versions == read


def test_a_copy_does_not_read_what_a_result_hides(shared_cluster, append, tmp_path):
    host = lacuna.connect(shared_cluster.host.config)
    append(shared_cluster, "universe", 1)
    (tmp_path / "own.sql").write_text("CREATE VIEW members AS SELECT 1;")
    host.define(tmp_path / "own.sql")
    for name in ("universe", "members"):
        host.keep(name, "SELECT 2")
        copy = pickle.loads(pickle.dumps(host))
        with pytest.raises(lacuna.QueryError, match="another process"):
            copy.sql(f"FROM {name}")
        assert rows(copy.sql("SELECT 3 AS universe")) == [[3]]
        copy.forget(name)
        assert rows(copy.sql(f"FROM {name}")) == [[1]]


def test_a_name_that_is_written_as_text_brings_no_other_result(shared_cluster, append):
    host = lacuna.connect(shared_cluster.host.config)
    append(shared_cluster, "aside", 1)
    token = append(shared_cluster, "spelled", 1)
    host.keep("unused", "FROM aside")
    assert host.sql("FROM query_table('spelled')").versions == {"spelled": token}


def test_a_subscription_goes_on_once_it_has_told_of_a_lost_result(cluster, append):
    append(cluster, "t", 1)
    host = lacuna.connect(cluster.host.config)
    host.keep("unrelated", "SELECT 1")
    updates = host.subscribe("FROM t", new_rows=True)
    cluster.host.restart()
    append(cluster, "t", 2)
    with pytest.raises(lacuna.QueryError, match="keep them again"):
        next(updates)
    assert rows(next(updates)) == [[2]]
