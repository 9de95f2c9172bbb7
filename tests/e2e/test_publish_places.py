"""Columns and `column=value` folders are known by what they mean, and not by how they are spelt."""

import shutil

import pytest
from publishing import refusal, values, write


@pytest.fixture
def table(request):
    return "place_" + "".join(filter(str.isalnum, request.node.name.lower()))[-50:]


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def stage(cluster, table, tmp_path, **columns):
    cluster.run(
        "publish", table, write(tmp_path / "b.parquet", **columns), "--stage", tmp_path / "list"
    )
    return tmp_path / "list"


@pytest.mark.parametrize("expires", [False, True])
def test_a_list_gives_no_values_to_a_dropped_columns_successor(cluster, table, tmp_path, expires):
    cluster.publish(table, write(tmp_path / "a.parquet", x=[1], price=[1]))
    staged = stage(cluster, table, tmp_path, x=[2], price=[2])
    cluster.publish(table, "--drop-column=price")
    cluster.publish(table, "--add-column=price", write(tmp_path / "c.parquet", x=[3], price=[300]))
    if expires:
        cluster.run("expire", table, "--keep-last=1")
    assert "new column 'price'" in refusal(cluster, "commit", staged)


@pytest.mark.parametrize("flags, expected", [([], [1, 2, 3]), (["--replace-all"], [2, 3])])
def test_a_list_may_share_a_column_that_came_meanwhile(cluster, table, tmp_path, flags, expected):
    cluster.publish(table, write(tmp_path / "a.parquet", x=[1]))
    staged = stage(cluster, table, tmp_path, x=[2], price=[2])
    cluster.publish(table, write(tmp_path / "c.parquet", x=[3], price=[3]), *flags)
    cluster.run("commit", staged)
    assert values(cluster, table) == expected


@pytest.mark.parametrize("at_once", [False, True])
def test_equal_bytes_under_a_null_and_an_empty_text_both_go_in(cluster, table, tmp_path, at_once):
    write(tmp_path / "k=/a.parquet", x=[1])
    if not at_once:
        cluster.publish(table, tmp_path)
    write(tmp_path / "k=__HIVE_DEFAULT_PARTITION__/a.parquet", x=[1])
    for _ in range(2):
        cluster.publish(table, tmp_path)
    assert cluster.host.rows(f"SELECT k FROM {table} ORDER BY k") == [[""], [None]]


def test_numbers_differ_by_their_zeros_as_their_column_becomes_text(cluster, table, tmp_path):
    write(tmp_path / "k=7/a.parquet", x=[1])
    cluster.publish(table, tmp_path)
    write(tmp_path / "k=007/a.parquet", x=[1])
    cluster.publish(table, tmp_path, "--partition-type=k=VARCHAR")
    assert cluster.host.rows(f"SELECT k FROM {table}") == [["7"], ["007"]]


@pytest.fixture
def renamed(cluster, table, tmp_path):
    """Days 1 and 2 came as `dt`, and then more of day 2 and day 20 as `day`."""
    for day in (1, 2):
        write(tmp_path / f"dt={day}/a.parquet", x=[day])
    cluster.publish(table, tmp_path)
    cluster.publish(table, "--rename-column=dt=day")
    for day in (1, 2):
        (tmp_path / f"dt={day}").rename(tmp_path / f"day={day}")
    write(tmp_path / "day=2/b.parquet", x=[22])
    write(tmp_path / "day=20/b.parquet", x=[20])
    cluster.publish(table, tmp_path)


@pytest.mark.parametrize(
    "folder, left", [("day=1/", [2, 20, 22]), ("day=02/", [1, 20]), ("dt=2/", [1, 20, 22])]
)
def test_a_folder_is_removed_as_it_is_spelt_or_else_by_its_meaning(
    cluster, table, renamed, folder, left
):
    cluster.publish(table, "--remove", folder)
    assert values(cluster, table) == left


def test_an_overwritten_folder_keeps_no_files_of_its_former_name(cluster, table, renamed, tmp_path):
    shutil.rmtree(tmp_path / "day=2")
    write(tmp_path / "day=2/c.parquet", x=[200])
    assert "--remove dt=2/" in refusal(cluster, "publish", table, tmp_path, "--remove=day=2/")
    cluster.publish(table, tmp_path, "--remove=day=2/", "--remove=dt=2/")
    assert values(cluster, table) == [1, 20, 200]


def test_a_removed_folder_takes_no_file_of_the_column_that_has_its_old_name(
    cluster, table, tmp_path
):
    cluster.publish(table, write(tmp_path / "a/date=3/a.parquet", x=[1]).parents[1])
    cluster.publish(table, "--rename-column=date=loaded")
    later = write(tmp_path / "b/date=3/b.parquet", x=[2], loaded=[7]).parents[1]
    cluster.publish(table, later, "--add-column=date")
    cluster.publish(table, "--remove=loaded=3/")
    assert values(cluster, table) == [2]


def test_a_folder_does_not_leave_without_its_file_that_came_by_itself(cluster, table, tmp_path):
    write(tmp_path / "day=1/a.parquet", x=[1])
    cluster.publish(table, tmp_path)
    cluster.publish(table, write(tmp_path / "day=2/09.parquet", x=[9]))
    write(tmp_path / "day=2/10.parquet", x=[10])
    cluster.publish(table, tmp_path)
    assert "'09.parquet'" in refusal(cluster, "publish", table, "--remove=day=2/")
    cluster.publish(table, "--remove=day=2/", "--remove=09.parquet")
    assert values(cluster, table) == [1]
