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
