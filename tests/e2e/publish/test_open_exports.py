"""Known bugs of jobs that replace or archive days, or take exports. Each test is expected to fail."""

import pytest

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
