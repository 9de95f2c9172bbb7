"""Known bugs of jobs that replace or archive days, or take exports. Each test is expected to fail."""

import pytest

from support.kept.faults import cluster_of, unpack
from support.publishing import values, write


@pytest.mark.xfail(strict=True, reason="without times, a reused name looks like a correction")
def test_an_archive_without_times_takes_days_that_reuse_their_names(cluster, tmp_path):
    for day in (1, 2):
        for hour in (1, 2):
            write(tmp_path / f"lake/{hour}.parquet", x=[10 * day + hour])
        cluster.publish("today", tmp_path / "lake", "--replace-all")
        cluster.run("compact", "today")
        cluster.run("export", "today", tmp_path / f"out{day}")
        cluster.publish("archive", tmp_path / f"out{day}")
    assert values(cluster, "archive") == [11, 12, 21, 22]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0's export names no originals")
def test_check_finds_originals_beside_their_sorted_exports(tmp_path):
    with cluster_of(unpack("4b03eac-values", tmp_path)) as cluster:
        assert "doubled_rows" in cluster.run("check", "sorted", check=False).stdout


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="it looks like another table's export")
def test_a_folder_of_exports_goes_on_after_an_export_from_between_two_deletions(cluster, tmp_path):
    cluster.publish("source", write(tmp_path / "a.parquet", x=[1, 2, 3]))
    cluster.run("export", "source", tmp_path / "lake")
    for arguments in (tmp_path / "lake", "--delete-where=x = 1"):
        cluster.publish("t", arguments)
    cluster.run("export", "t", tmp_path / "own")
    cluster.publish("t", "--delete-where=x = 2")
    cluster.publish("t", tmp_path / "own", "--replace-all")
    cluster.publish("t", tmp_path / "lake")
    assert values(cluster, "t") == [2, 3]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="0.2.0's sort hid who wrote the value"
)
def test_check_passes_a_real_lowest_time_that_an_earlier_release_sorted(tmp_path):
    with cluster_of(unpack("4b03eac-lowest-time", tmp_path)) as cluster:
        assert "NaT" not in cluster.run("check", "sorted", check=False).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rewrite hides who wrote the value")
@pytest.mark.parametrize(
    "step", [("publish", "--delete-where=d = 1"), ("compact", "--sort-by=d DESC")]
)
def test_an_earlier_releases_nat_is_null_in_a_copy_of_its_rewritten_file(tmp_path, step):
    with cluster_of(unpack("4b03eac-misreadings", tmp_path)) as cluster:
        cluster.run(step[0], "nat", step[1])
        cluster.run("export", "nat", tmp_path / "out")
        cluster.publish("copy", tmp_path / "out")
        assert values(cluster, "copy WHERE d = 2", "count(t)") == [0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`check` does not match these names")
def test_check_finds_originals_beside_an_export_that_took_in_their_folders(tmp_path):
    with cluster_of(unpack("4b03eac-doubled-partitions", tmp_path)) as cluster:
        assert "doubled_rows" in cluster.run("check", "t", check=False).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only one earlier name is guessed")
@pytest.mark.parametrize(
    ("folder", "column"), [("k=1.5", "m"), ("my%20k=1.5", "my k"), ("feed-a/k=1.5", "k")]
)
def test_an_earlier_export_stays_out_however_its_folder_names_the_column(
    cluster, tmp_path, folder, column
):
    """0.2.0 wrote such files, with no provenance."""
    write(tmp_path / "lake" / folder / "a.parquet", x=[1], feed=["a"])
    cluster.publish("t", tmp_path / "lake")
    if column == "m":
        cluster.publish("t", "--rename-column=k=m")
    stored = {"x": [1], "feed": ["a"], column: [1.5]}
    write(tmp_path / "out" / folder.replace("=", "-") / "a.parquet", **stored)
    cluster.run("publish", "t", tmp_path / "out", check=False)
    assert values(cluster, "t") == [1]
