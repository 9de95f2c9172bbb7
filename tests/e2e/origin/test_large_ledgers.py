"""A ledger that is too large to check at the start."""

import contextlib
import re
import sqlite3

import pytest

from harness.commits import Committer
from harness.program import wait_until
from support.tiers import wait_for_head


def enlarge_and_damage(path, number):
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript("CREATE TABLE x AS SELECT zeroblob(20000000); DROP TABLE x")
    record = rb'(version/t/0+%d{"commit_id":").' % number
    path.write_bytes(re.sub(record, rb"\1~", path.read_bytes()))


@pytest.mark.release_only
@pytest.mark.parametrize("origins", [1, 3])
def test_one_restart_mends_a_large_ledger(make_cluster, origins):
    cluster = make_cluster(origins=origins)
    committer, path = Committer(cluster), cluster.origin.data / "ledger.db"
    head = [committer.commit("t") for _ in range(3)][-1]
    cluster.origin.stop()
    enlarge_and_damage(path, 1)
    cluster.origin.start()
    wait_until(path.with_suffix(".db.damaged").exists, "the ledger to be set aside")
    wait_until(lambda: cluster.origin.log.read_text().count(" on port ") == 3, "its own restart")
    wait_for_head(cluster, head)
    assert cluster.host.rows("SELECT count(*) FROM t", at="t@1") == [[0]]


@pytest.mark.release_only
def test_a_lone_origin_goes_on_serving_if_a_restart_would_end_it(cluster, append):
    origin, committer = cluster.origin, Committer(cluster)
    for _ in range(5):
        committer.commit("t")
    append(cluster, "other", 7)
    origin.stop()
    enlarge_and_damage(origin.data / "catalog.db", 1)
    enlarge_and_damage(origin.data / "ledger.db", 2)
    origin.start()
    wait_until(lambda: "will not start again" in origin.log.read_text(), "both checks to fail")
    append(cluster, "other", 1)
    assert cluster.host.rows("SELECT sum(x)::INT FROM other") == [[8]]
    assert not list(origin.data.glob("*.damaged"))
