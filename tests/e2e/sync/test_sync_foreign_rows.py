"""A sync takes out no row that something else committed, unless it is told to."""

import uuid

import pytest

from support.delta_log import Log, field
from support.feeding import feed, stream
from support.publishing import columns, refusal, values, write


@pytest.fixture
def table():
    return f"t{uuid.uuid4().hex}"


@pytest.mark.parametrize("is_merged", [False, True])
@pytest.mark.parametrize("giver", ["writer", "other.parquet", "b.parquet"])
def test_rows_from_elsewhere_need_the_flag(shared_cluster, table, tmp_path, giver, is_merged):
    cluster, lake = shared_cluster, write(tmp_path / "lake/a.parquet", x=[1]).parent
    cluster.run("sync", table, lake)
    if giver == "writer":
        assert feed(cluster, table, stream([7]))[0] == 0
    else:
        cluster.publish(table, write(tmp_path / giver, x=[7]))
    if is_merged:
        cluster.run("compact", table)
    write(lake / "b.parquet", x=[2])
    for flags in ([], ["--dry-run"]):
        assert "--take-over" in refusal(cluster, "sync", table, lake, *flags)
    cluster.run("sync", table, lake, "--take-over")
    cluster.run("sync", table, lake)
    assert values(cluster, table) == [1, 2]


def test_a_published_file_that_the_source_gets_too_is_adopted(shared_cluster, table, tmp_path):
    lake = write(tmp_path / "lake/a.parquet", x=[1]).parent
    shared_cluster.run("sync", table, lake)
    shared_cluster.publish(table, write(lake / "b.parquet", x=[2]))
    shared_cluster.run("sync", table, lake)
    assert values(shared_cluster, table) == [1, 2]
    (lake / "b.parquet").unlink()
    shared_cluster.run("sync", table, lake)
    assert values(shared_cluster, table) == [1]


def test_files_that_were_sorted_anew_are_not_foreign(shared_cluster, table, tmp_path):
    for n in range(3):
        write(tmp_path / f"{n}.parquet", x=[9 - n, n])
    shared_cluster.run("sync", table, tmp_path)
    shared_cluster.run("compact", table, "--sort-by=x")
    (tmp_path / "0.parquet").unlink()
    shared_cluster.run("sync", table, tmp_path)
    assert values(shared_cluster, table) == [1, 2, 7, 8]


def test_an_equal_file_loses_the_value_of_its_old_folder(shared_cluster, table, tmp_path):
    shared_cluster.publish(table, write(tmp_path / "lake/day=1/a.parquet", x=[1]).parent)
    plain = write(tmp_path / "plain/a.parquet", x=[1]).parent
    shared_cluster.run("sync", table, plain, "--take-over")
    assert columns(shared_cluster, table) == [("x", "BIGINT")]


def test_the_type_of_a_delta_tables_folders_does_not_outlast_it(shared_cluster, table, tmp_path):
    log = Log(tmp_path / "delta", field("x"), field("code"))
    log.commit(log.schema(field("x"), field("code"), partition=["code"]))
    log.commit(log.add("a.parquet", {"x": [1]}, partitionValues={"code": "1"}))
    shared_cluster.run("sync", table, log.root)
    for x, code in enumerate(["007", "7"]):
        write(tmp_path / f"plain/code={code}/a.parquet", x=[x])
    shared_cluster.run("sync", table, tmp_path / "plain", "--take-over")
    assert values(shared_cluster, table, "code") == ["007", "7"]
