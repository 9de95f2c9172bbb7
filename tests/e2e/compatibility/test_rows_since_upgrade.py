"""rows_since() is right or refuses, whichever release made the versions in between."""

import pytest

from support.kept.faults import cluster_of, unpack
from support.publishing import write


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_of(unpack("c472ea5-rollbacks", tmp_path_factory.mktemp("kept"))) as cluster:
        yield cluster


def since(cluster, table, number):
    return [x for (x,) in cluster.host.rows(f"FROM rows_since('{table}', {number}) ORDER BY x")]


def refusal(cluster, table, number):
    run = cluster.host.run("query", f"FROM rows_since('{table}', {number})", check=False)
    assert run.returncode != 0 and "EXCEPT ALL" in run.stderr, run.stdout
    return run.stderr


@pytest.mark.parametrize("table", ["merged", "thinned"])
def test_rows_that_an_old_rollback_restored_are_not_missed(cluster, table):
    assert f"{table}@3 brought back" in refusal(cluster, table, 2)


def test_nor_are_they_once_this_release_has_changed_their_file(cluster):
    assert since(cluster, "kept", 2) == [1, 2, 3]
    cluster.run("upgrade", "kept")
    cluster.publish("kept", "--delete-where=x IN (2, 3)")
    assert "kept@3 brought back" in refusal(cluster, "kept", 2)
    assert since(cluster, "kept", 3) == []


def test_old_versions_without_a_rollback_are_answered(cluster):
    assert since(cluster, "plain", 2) == [21, 22, 23]


def test_only_old_versions_are_needed_to_rule_a_rollback_out(cluster, tmp_path):
    cluster.run("upgrade", "expired")
    for x in (31, 32):
        cluster.publish("expired", write(tmp_path / f"{x}.parquet", x=[x]))
    cluster.publish("expired", "--delete-where=x = 12")
    for number in (2, 4):
        cluster.run("keep", "expired", number)
    cluster.run("expire", "expired", "--older-than=0", "--keep-last=1")
    assert since(cluster, "expired", 4) == [31, 32]
    assert "has expired" in refusal(cluster, "expired", 2)
