"""A ledger that is too large to check at the start."""

import contextlib
import re
import sqlite3

import pytest

from harness.commits import Committer
from harness.program import wait_until
from support.tiers import wait_for_head


@pytest.mark.release_only
@pytest.mark.parametrize("origins", [1, 3])
def test_one_restart_mends_a_large_ledger(make_cluster, origins):
    cluster = make_cluster(origins=origins)
    committer, path = Committer(cluster), cluster.origin.data / "ledger.db"
    head = [committer.commit("t") for _ in range(3)][-1]
    cluster.origin.stop()
    with contextlib.closing(sqlite3.connect(path)) as ledger:
        ledger.executescript("CREATE TABLE x AS SELECT zeroblob(20000000); DROP TABLE x")
    path.write_bytes(re.sub(rb'(version/t/0+1{"commit_id":").', rb"\1~", path.read_bytes()))
    cluster.origin.start()
    wait_until(path.with_suffix(".db.damaged").exists, "the ledger to be set aside")
    wait_until(lambda: cluster.origin.log.read_text().count(" on port ") == 3, "its own restart")
    wait_for_head(cluster, head)
    assert cluster.host.rows("SELECT count(*) FROM t", at="t@1") == [[0]]
