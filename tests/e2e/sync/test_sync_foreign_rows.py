"""A sync takes out no row that something else committed, unless it is told to."""

import uuid

import pytest

import lacuna
from support.delta_log import Log, field
from support.feeding import feed, offsets, open_writer, stream
from support.publishing import columns, heads, refusal, values, write


@pytest.fixture
def table():
    return f"t{uuid.uuid4().hex}"


@pytest.mark.parametrize("is_merged", [False, True])
@pytest.mark.parametrize("giver", ["writer", "other.parquet", "b.parquet"])
def test_rows_from_elsewhere_need_the_flag(shared_cluster, table, tmp_path, giver, is_merged):
    cluster, lake = shared_cluster, write(tmp_path / "lake/a.parquet", x=[1]).parent
    cluster.run("sync", table, lake)
    if giver == "writer":
        assert feed(cluster, table, stream([7]), "--take-over")[0] == 0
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


@pytest.mark.parametrize("folder", ["", "venue=XLON/"])
def test_a_folder_value_that_was_given_by_hand_needs_the_flag(
    shared_cluster, table, tmp_path, folder
):
    lake = tmp_path / "lake"
    write(lake / f"{folder}a.parquet", x=[1])
    write(lake / f"{folder}b.parquet", x=[2])
    shared_cluster.run("sync", table, lake)
    expected = shared_cluster.host.rows(f"FROM {table}")
    by_hand = write(tmp_path / "mine/venue=XNYS/b.parquet", x=[2])
    flags = (
        [f"--remove={folder}b.parquet", "--append"]
        if folder
        else ["--replace=b.parquet", "--add-column=venue"]
    )
    shared_cluster.publish(table, by_hand, *flags)
    assert shared_cluster.host.rows(f"SELECT venue FROM {table} WHERE x = 2") == [["XNYS"]]
    assert "--take-over" in refusal(shared_cluster, "sync", table, lake)
    shared_cluster.run("sync", table, lake, "--take-over")
    assert shared_cluster.host.rows(f"FROM {table}") == expected


def test_a_synced_table_refuses_writers(shared_cluster, table, tmp_path):
    lake = write(tmp_path / "lake/a.parquet", x=[1]).parent
    early = open_writer(shared_cluster, table, "early")
    shared_cluster.run("sync", table, lake)
    before = heads(shared_cluster)
    code, _, errors = feed(shared_cluster, table, stream([7]))
    assert code == 1 and "--take-over" in errors
    with pytest.raises(lacuna.Error, match="take_over=True"):
        open_writer(shared_cluster, table)
    with pytest.raises(lacuna.Error, match="take_over=True"), early:
        early.write({"x": [7]})
    assert heads(shared_cluster) == before
    write(lake / "b.parquet", x=[2])
    shared_cluster.run("sync", table, lake)
    assert values(shared_cluster, table) == [1, 2]


def test_writers_and_syncs_take_a_table_over_from_each_other(shared_cluster, table, tmp_path):
    lake = write(tmp_path / "lake/a.parquet", x=[1]).parent
    shared_cluster.run("sync", table, lake)
    with open_writer(shared_cluster, table, take_over=True) as first:
        first.write({"x": [2]}, 2)
    second = open_writer(shared_cluster, table, "b")
    second.write({"x": [3]}, 3)
    second.flush()
    assert values(shared_cluster, table) == [1, 2, 3]
    shared_cluster.run("sync", table, lake, "--take-over")
    with pytest.raises(lacuna.ShutOut), second:
        second.write({"x": [4]}, 4)
    assert feed(shared_cluster, table, stream([5]))[0] == 1
    assert (values(shared_cluster, table), offsets(shared_cluster, table)) == ([1], {})
