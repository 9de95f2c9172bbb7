"""A version's number may be given again after a restore, so a list goes by the root that it read."""

from support.publishing import refusal, write
from support.tiers import lose_tier


def test_a_list_from_a_lost_history_brings_back_no_deleted_row(cluster, tmp_path):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1, 2]))
    cluster.run("backup", tmp_path / "backup")
    cluster.publish("t", write(tmp_path / "b.parquet", x=[9]))
    fixed = write(tmp_path / "a.parquet", x=[1, 3])
    cluster.run("publish", "t", fixed, "--replace=a.parquet", "--stage", tmp_path / "list")
    lose_tier(cluster)
    cluster.run("restore", tmp_path / "backup")
    cluster.publish("t", "--delete-where=x = 1")
    assert "dropped or restored" in refusal(cluster, "commit", tmp_path / "list")
