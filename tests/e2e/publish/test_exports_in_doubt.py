"""An export whose rows the table may have already is refused."""

from support.publishing import refusal, values, write


def test_an_archive_asks_before_it_takes_a_day_that_reuses_names(cluster, tmp_path):
    for day in (1, 2):
        for hour in (1, 2):
            write(tmp_path / f"lake/{hour}.parquet", x=[10 * day + hour])
        cluster.publish("today", tmp_path / "lake", "--replace-all")
        cluster.run("compact", "today")
        cluster.run("export", "today", tmp_path / f"out{day}")
    cluster.publish("archive", tmp_path / "out1")
    assert "--allow-duplicates" in refusal(cluster, "publish", "archive", tmp_path / "out2")
    cluster.publish("archive", tmp_path / "out2", "--allow-duplicates")
    assert values(cluster, "archive") == [11, 12, 21, 22]


def test_a_folder_of_exports_brings_back_no_row_after_an_export_from_between_deletions(
    cluster, tmp_path
):
    cluster.publish("source", write(tmp_path / "a.parquet", x=[1, 2, 3]))
    cluster.run("export", "source", tmp_path / "lake")
    for arguments in (tmp_path / "lake", "--delete-where=x = 1"):
        cluster.publish("t", arguments)
    cluster.run("export", "t", tmp_path / "own")
    cluster.publish("t", "--delete-where=x = 2")
    cluster.publish("t", tmp_path / "own", "--replace-all")
    assert "a.parquet" in refusal(cluster, "publish", "t", tmp_path / "lake")
    assert values(cluster, "t") == [2, 3]
