"""A job that publishes its whole folder does not bring back what --remove took out."""

from datetime import datetime

import pytest

from support.publishing import listing, names, refusal, values, write


@pytest.fixture
def table(request):
    return "gone_" + "".join(filter(str.isalnum, request.node.name.lower()))[-50:]


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def lake(tmp_path):
    for x in (1, 2, 3):
        write(tmp_path / f"lake/{x}.parquet", x=[x])
    return tmp_path / "lake"


@pytest.mark.parametrize("compacted", [False, True])
@pytest.mark.parametrize("staged", [False, True])
def test_a_walk_skips_them_and_a_name_takes_them(cluster, table, lake, compacted, staged):
    def publish(*paths):
        if not staged:
            return cluster.run("publish", table, *paths).stderr
        cluster.run("publish", table, *paths, "--stage", lake.parent / "list")
        return cluster.run("commit", lake.parent / "list").stderr

    publish(lake)
    if compacted:
        cluster.run("compact", table)
    cluster.publish(table, "--remove=2.parquet")
    write(lake / "4.parquet", x=[4])
    rehearsal = cluster.run("publish", table, lake, "--dry-run")
    assert "of which 1 would be added" in rehearsal.stdout
    for told in (rehearsal.stderr, publish(lake)):
        assert "2.parquet, which the table has had, and has taken out" in told
    assert values(cluster, table) == [1, 3, 4]
    assert "leaving out" not in publish(lake, lake / "2.parquet", "--allow-duplicates") + publish(
        lake
    )
    assert values(cluster, table) == [1, 2, 3, 4]


def test_the_files_in_a_merged_one_stay_out_with_it(cluster, table, lake):
    cluster.publish(table, lake)
    cluster.run("compact", table)
    cluster.publish(table, "--remove", *names(cluster, table))
    assert "and 2 other files" in cluster.run("publish", table, lake, "--allow-duplicates").stderr
    assert values(cluster, table) == []


def test_other_bytes_under_the_name_are_taken_but_not_the_same_under_another(cluster, table, lake):
    cluster.publish(table, lake)
    cluster.publish(table, "--remove=1.parquet", "--remove=2.parquet")
    write(lake / "1.parquet", x=[10])
    cluster.publish(table, lake.parent)
    assert values(cluster, table) == [3, 10]


def test_equal_bytes_in_another_partition_are_taken(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "day=1/a.parquet", x=[1]).parent.parent)
    cluster.publish(table, "--remove=day=1/")
    cluster.publish(table, write(tmp_path / "day=2/a.parquet", x=[1]).parent.parent)
    assert values(cluster, table, "day") == [2]


def test_a_correction_from_elsewhere_stands_until_it_is_replaced(cluster, table, lake):
    cluster.publish(table, lake)
    cluster.publish(table, write(lake.parent / "2.parquet", x=[20]), "--remove=2.parquet")
    cluster.publish(table, lake)
    assert values(cluster, table) == [1, 3, 20]
    cluster.publish(table, lake, "--replace=2.parquet")
    assert values(cluster, table) == [1, 2, 3]


def test_a_removed_file_need_not_suit_the_table(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "1.parquet", x=["oops"]))
    cluster.publish(table, write(tmp_path / "2.parquet", x=[2]), "--remove=1.parquet", "--append")
    write(tmp_path / "3.parquet", x=[3])
    cluster.publish(table, tmp_path)
    assert values(cluster, table) == [2, 3]


@pytest.mark.parametrize("how", [("publish", "--replace-all"), ("sync",)])
def test_commands_that_make_the_table_equal_the_folder_take_them(cluster, table, lake, how):
    cluster.run(how[0], table, lake)
    cluster.publish(table, "--remove=2.parquet")
    cluster.run(how[0], table, lake, *how[1:])
    assert values(cluster, table) == [1, 2, 3]


def day(folder, number, x=None, name=None):
    return write(
        folder / f"{name or number}.parquet", ts=[datetime(2027, 1, number)], x=[x or number]
    )


def test_one_of_two_equal_files_stays_out_of_a_job_that_allows_duplicates(cluster, table, lake):
    twin = write(lake / "twin.parquet", x=[1])
    cluster.publish(table, lake, "--allow-duplicates")
    cluster.publish(table, "--remove=twin.parquet")
    write(lake / "4.parquet", x=[2])
    cluster.publish(table, lake, "--allow-duplicates")
    assert values(cluster, table) == [1, 2, 2, 3]
    cluster.publish(table, twin, "--allow-duplicates")
    assert values(cluster, table) == [1, 1, 2, 2, 3]


@pytest.mark.parametrize("below", ["", "2027/day=5/"])
def test_a_removed_file_stays_out_when_its_folder_is_moved(cluster, table, tmp_path, below):
    for x in (1, 2):
        write(tmp_path / f"new/{below}{x}.parquet", x=[x])
    cluster.publish(table, tmp_path)
    cluster.publish(table, f"--remove=new/{below}1.parquet")
    (tmp_path / "new").rename(tmp_path / "done")
    for x in (3, 4):
        write(tmp_path / f"new/{below}{x}.parquet", x=[x])
        told = cluster.run("publish", table, tmp_path, *["--copies=skip"] * (x == 3)).stderr
        assert "leaving out" in told
    assert values(cluster, table) == [2, 3, 4]


def test_a_job_that_allows_duplicates_undoes_no_guarded_correction(cluster, table, tmp_path):
    job = (day(tmp_path / "lake", 1).parent, "--allow-duplicates")
    basis = cluster.publish(table, *job)
    cluster.publish(
        table,
        day(tmp_path, 1, 10, "fixed"),
        "--replace=1.parquet",
        "--keep-name",
        "--based-on",
        basis,
    )
    day(tmp_path / "lake", 2)
    assert "leaving out" in cluster.run("publish", table, *job).stderr
    assert values(cluster, table) == [2, 10]
    cluster.publish(table, tmp_path / "lake/1.parquet", "--replace=1.parquet")
    assert values(cluster, table) == [1, 2]


def test_a_guarded_correction_in_a_sorted_day_minds_no_other_hour(cluster, table, tmp_path):
    basis = cluster.publish(table, day(tmp_path, 1), day(tmp_path, 2), day(tmp_path, 3))
    cluster.publish(table, day(tmp_path, 2, 20), "--remove=2.parquet", "--based-on", basis)
    basis = cluster.run("compact", table, "--sort-by=x").stdout.strip()
    write(tmp_path / "1.parquet", ts=[datetime(2027, 1, 1)] * 2, x=[10, 11])
    cluster.publish(table, tmp_path, "--remove=1.parquet", "--based-on", basis)
    assert values(cluster, table) == [3, 10, 11, 20]


@pytest.mark.parametrize("version", [1, 4])
def test_a_tables_export_in_its_place_keeps_the_same_files_out(cluster, table, lake, version):
    cluster.publish(table, lake)
    cluster.run("compact", table)
    cluster.publish(table, "--remove=1.parquet")
    cluster.publish(table, "--delete-where=x = 2")
    cluster.publish(table, write(lake / "4.parquet", x=[4]))
    cluster.run("export", table, lake.parent / "out", "--at", version)
    job = ("publish", table, lake.parent / "out", "--replace-all")
    assert "[exported_file]" in refusal(cluster, *job)
    for _ in range(2):
        cluster.run(*job, "--allow-duplicates")
    cluster.publish(table, lake)
    assert values(cluster, table) == ([1, 2, 3] if version == 1 else [3])


def test_an_export_keeps_out_the_equal_bytes_of_other_days(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    for number in (1, 2, 3):
        write(lake / f"day={number}/a.parquet", x=[7])
    cluster.publish(table, lake)
    cluster.publish(table, "--remove=day=1/")
    cluster.publish(table, "--delete-where=day = 2")
    cluster.run("export", table, tmp_path / "out")
    cluster.publish(
        table,
        tmp_path / "out",
        "--replace-all",
        "--based-on",
        listing(cluster, "log", table)[0]["token"],
    )
    cluster.publish(table, lake)
    assert values(cluster, table, "day") == [3]
