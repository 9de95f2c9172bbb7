"""A live table's earlier versions can be got out of a backup, however old that is."""

import os

import pytest

from harness.faketime import FAKETIME_VARIABLES, HAS_FAKETIME
from harness.program import wait_until
from support.live_tables import in_order, make_live, small_files, unexpired
from support.tiers import SANITIZED


@pytest.mark.skipif(
    not HAS_FAKETIME or SANITIZED, reason="needs faketime, which can't be loaded before a sanitizer"
)
def test_restored_versions_stay_for_their_whole_time_again(make_cluster, tmp_path):
    original, spare = make_cluster(hosts=0), make_cluster()
    original.origin.destroy()
    original.origin.start(env=os.environ | FAKETIME_VARIABLES | {"FAKETIME": "-30m"})
    good = make_live(original, "t", tmp_path, keep="20m")
    original.publish("t", "--delete-where=x = 1")
    original.run("backup", tmp_path / "backup")
    spare.run("restore", tmp_path / "backup")
    # By the time that a later table's version expires, the restored ones have been looked at.
    make_live(spare, "brief", tmp_path, keep="1s")
    spare.publish("brief", *small_files(tmp_path, [1]))
    wait_until(lambda: 2 not in unexpired(spare, "brief"), "a version to expire")
    assert unexpired(spare, "t") == [1, 2, 3]
    assert in_order(spare, "t", at=good) == [0, 1]
    spare.run("restore", tmp_path / "backup")
