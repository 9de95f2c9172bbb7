"""No column is split in two, or loses a folder's value, in silence."""

import pytest

from support.publishing import columns, listing, refusal, values, write


@pytest.fixture
def table(request):
    return "drift_" + "".join(filter(str.isalnum, request.node.name.lower()))[-50:]


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def hours(tmp_path):
    return [
        write(tmp_path / "lake/09.parquet", price=[100.0], size=[10]),
        write(tmp_path / "lake/10.parquet", px=[101.0], size=[10]),
    ]


def names_the_ways_out(message):
    words = ("'price'", "'px'", "--rename-column price=px", "--allow-column-changes")
    return all(word in message for word in words)


def test_a_rename_is_refused_on_every_path(cluster, table, hours, tmp_path):
    lake = hours[0].parent
    assert names_the_ways_out(refusal(cluster, "publish", table, lake))
    assert names_the_ways_out(refusal(cluster, "sync", table, lake))
    cluster.publish(table, hours[0])
    for arguments in ([hours[1]], [lake], [lake, "--replace-all"]):
        assert names_the_ways_out(refusal(cluster, "publish", table, *arguments))
    rehearsal = cluster.run("publish", table, hours[1], "--dry-run", check=False)
    assert rehearsal.returncode == 1 and names_the_ways_out(rehearsal.stderr)
    cluster.run("publish", table, hours[1], "--stage", tmp_path / "list")
    assert names_the_ways_out(refusal(cluster, "commit", tmp_path / "list"))


@pytest.mark.parametrize("how", ["later", "at once", "replacing all"])
def test_the_rename_that_it_suggests_keeps_the_values_together(cluster, table, hours, how):
    if how != "at once":
        cluster.publish(table, hours[0])
    flags = ["--rename-column=price=px"] + ["--replace-all"] * (how == "replacing all")
    cluster.publish(table, hours[0].parent, *flags)
    cluster.publish(table, write(hours[0].parent / "11.parquet", price=[102.0], size=[1]))
    assert values(cluster, table, "px") == [100, 101, 102]
    assert columns(cluster, table) == [("px", "DOUBLE"), ("size", "BIGINT")]


@pytest.mark.parametrize(
    ("flag", "prices"),
    [("--rename-column=price=px", [100, 101]), ("--allow-column-changes", [101, None])],
)
def test_a_synced_folder_takes_both_flags(cluster, table, hours, flag, prices):
    later = hours[1].rename(hours[1].with_suffix(".tmp"))
    cluster.run("sync", table, later.parent)
    later.rename(hours[1])
    assert names_the_ways_out(refusal(cluster, "sync", table, later.parent))
    tokens = {cluster.run("sync", table, later.parent, flag).stdout for _ in range(2)}
    assert values(cluster, table, "px") == prices and len(tokens) == 1


def test_one_flag_accepts_both_changes_for_good(cluster, table, hours, tmp_path):
    cluster.publish(table, hours[0])
    cluster.run("publish", table, hours[1], "--allow-column-changes", "--stage", tmp_path / "list")
    cluster.run("commit", tmp_path / "list")
    cluster.publish(table, write(tmp_path / "11.parquet", price=[102.0], size=[1]))
    rows = cluster.host.rows(f"SELECT price, px FROM {table}")
    assert rows == [[100, None], [None, 101], [102, None]]
    assert listing(cluster, "check", table)["findings"] == []
    later = write(tmp_path / "12.parquet", price=[1.0], qty=[1])
    assert "--rename-column size=qty" in refusal(cluster, "publish", table, later)


def test_dropping_the_old_column_leaves_no_doubt(cluster, table, hours):
    cluster.publish(table, hours[0])
    cluster.publish(table, hours[1], "--drop-column=price")
    assert [name for name, _ in columns(cluster, table)] == ["size", "px"]


def test_a_column_that_only_comes_or_goes_gets_a_note(cluster, table, tmp_path):
    def told(name, **named):
        file = write(tmp_path / f"{name}.parquet", **named)
        rehearsal = cluster.run("publish", table, file, "--dry-run").stderr
        assert cluster.run("publish", table, file).stderr == rehearsal
        return rehearsal

    assert told(1, x=[1], note=[None]) == told(2, NOTE=["a"], X=[2]) == ""
    assert "brings the new 'venue'" in told(3, x=[3], note=[None], venue=["N"])
    assert "lacks 'note', 'venue'" in told(4, x=[4])
    assert told(5, x=[5]) == ""


def test_a_field_or_a_folder_that_is_renamed(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "a/day=1/1.parquet", q=[{"bid": 1, "ask": 2}]))
    field = write(tmp_path / "a/day=1/2.parquet", q=[{"bid": 1, "offer": 2}])
    assert "lacks 'q.ask'" in refusal(cluster, "publish", table, field)
    write(tmp_path / "b/date=2/3.parquet", q=[{"bid": 1, "ask": 3}])
    assert "--rename-column day=date" in refusal(cluster, "publish", table, tmp_path / "b")


@pytest.mark.parametrize("given", ["date=2026-03-05/sym=A/09.parquet", "date=2026-03-05"])
def test_a_first_file_keeps_the_folders_just_above_it(cluster, table, tmp_path, given):
    lake = tmp_path / "lake"
    write(lake / "date=2026-03-05/sym=A/09.parquet", x=[1])
    cluster.publish(table, lake / given)
    cluster.publish(table, write(lake / "date=2026-03-06/sym=B/10.parquet", x=[2]))
    cluster.publish(table, lake)
    assert cluster.host.rows(f"FROM {table}") == [[1, "2026-03-05", "A"], [2, "2026-03-06", "B"]]
    assert listing(cluster, "check", table)["findings"] == []


def test_a_first_file_keeps_a_date_from_further_up(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "date=2026-03-05/raw/09.parquet", x=[1]))
    assert cluster.host.rows(f"FROM {table}") == [[1, "2026-03-05"]]


def test_base_says_where_the_folders_start(cluster, table, tmp_path):
    file = write(tmp_path / "run=7/day=1/a.parquet", x=[1])
    cluster.publish(table, file, "--base", tmp_path / "run=7")
    assert [name for name, _ in columns(cluster, table)] == ["x", "day"]


def test_export_says_that_a_condition_chooses_whole_files(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "a.parquet", x=[1, 2]))
    assert "whole files" in cluster.run("export", table, tmp_path / "some", "--where=x = 1").stderr
    assert cluster.run("export", table, tmp_path / "all").stderr == ""
    cluster.publish(f"{table}_copy", tmp_path / "some")
    assert values(cluster, f"{table}_copy") == [1, 2]
