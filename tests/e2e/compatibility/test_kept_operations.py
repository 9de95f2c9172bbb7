"""The rules judge by the notes that 0.3.0 wrote, and take its staged lists."""

import shutil

from support.kept.faults import unpack
from support.kept.store import ORIGIN_SETTINGS
from support.publishing import refusal


def test_no_file_that_was_taken_out_returns(make_cluster, tmp_path):
    lake = unpack("0e5dcde-operations", tmp_path) / "lake"
    cluster = make_cluster(origin_settings=ORIGIN_SETTINGS)
    cluster.origin.destroy()
    shutil.move(tmp_path / "origin", cluster.origin.data)
    cluster.origin.start()
    cluster.run("upgrade", "t")
    for name in ("unclear", "clear"):
        assert "a release before 0.5.0" in refusal(cluster, "commit", lake / name)
    vouched = ("publish", "t", "--staged", lake / "unclear", "--allow-duplicates")
    assert "[place_in_doubt]" in refusal(cluster, *vouched)
    cluster.run(*vouched, "--append")
    cluster.publish("t", lake / "days")
    assert "[outside_scope]" in refusal(
        cluster, "publish", "t", lake / "days", "--replace=3.parquet"
    )
    assert cluster.host.rows("SELECT x FROM t") == [[30], [40], [6], [7]]
