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
    assert "can be read in two ways" in refusal(cluster, "commit", lake / "unclear")
    cluster.run("commit", lake / "clear")
    cluster.publish("t", lake / "days")
    assert cluster.host.rows("SELECT x FROM t") == [[30], [40], [6], [7]]
