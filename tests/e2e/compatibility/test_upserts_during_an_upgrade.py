"""It needs 0.4.0's program in LACUNA_0_4_0, which `python -m bench.releases 846baee9` builds."""

import os
from functools import partial
from pathlib import Path

import pytest

from harness.program import LACUNA, wait_until
from support.desk import Desk
from support.publishing import write

OLD = os.environ.get("LACUNA_0_4_0")

pytestmark = [
    pytest.mark.release_only,
    pytest.mark.skipif(not OLD, reason="LACUNA_0_4_0 is not set"),
]


def upgrade(node):
    node.stop()
    node.argv[0] = str(LACUNA)
    node.start()


def test_an_upsert_waits_until_every_origin_can_read_its_version(make_cluster, tmp_path):
    desk = Desk(make_cluster(origins=5, program=Path(OLD)), tmp_path)
    desk.publish(desk.write("a.parquet", id=[0, 1], px=[0, 0]))
    *others, last = desk.cluster.origins
    for node in (*others, desk.cluster.host):
        upgrade(node)
    fix = desk.write("fix.parquet", id=[0], px=[1])
    upsert = partial(desk.run, f"publish @ {fix} --upsert-by id", program=LACUNA, check=False)
    for _ in range(5):  # Any origin may take the commit.
        done = upsert()
        assert done.returncode == 1 and "upgrade" in done.stderr.lower(), done.stderr
    desk.publish(desk.write("b.parquet", id=[2], px=[0]))
    upgrade(last)
    wait_until(lambda: upsert().returncode == 0, "the switch")
    assert desk.rows() == [(0, 1), (1, 0), (2, 0)]


def test_a_restore_of_upserted_rows_waits_for_the_same(make_cluster, tmp_path):
    source = make_cluster()
    source.publish("t", write(tmp_path / "a.parquet", id=[0, 1], px=[0, 0]))
    source.publish("t", write(tmp_path / "fix.parquet", id=[0], px=[1]), "--upsert-by=id")
    source.run("backup", tmp_path / "vault")
    cluster = make_cluster(origins=5, program=Path(OLD))
    *others, last = cluster.origins
    for node in (*others, cluster.host):
        upgrade(node)
    restore = partial(cluster.run, "restore", tmp_path / "vault", program=LACUNA, check=False)
    for _ in range(5):
        done = restore()
        assert done.returncode == 1 and "upgrade" in done.stderr.lower(), done.stderr
    upgrade(last)
    wait_until(lambda: restore().returncode == 0, "the switch")
    assert cluster.host.rows("FROM t") == [[0, 1], [1, 0]]
