"""What 0.4.0 did not record is refused, or recorded by the upgrade.

It needs 0.4.0's program in LACUNA_0_4_0, which `python -m bench.releases 846baee9` builds.
"""

import os
from pathlib import Path

import pytest

from harness.program import LACUNA
from support.desk import Desk

OLD = os.environ.get("LACUNA_0_4_0")

pytestmark = [
    pytest.mark.release_only,
    pytest.mark.skipif(not OLD, reason="LACUNA_0_4_0 is not set"),
]


@pytest.fixture
def desk(make_cluster, tmp_path):
    desk = Desk(make_cluster(program=Path(OLD)), tmp_path)
    desk.write("lake/mon/a.parquet", id=[1], px=[0])
    desk.write("lake/tue/a.parquet", id=[2], px=[0])
    desk.publish("./lake")
    return desk


def upgrade(desk):
    """Returns a way to run `publish`, which may refuse."""
    for node in (desk.cluster.origin, desk.cluster.host):
        node.argv[0] = str(LACUNA)
        node.restart()
    desk.run("upgrade @", program=LACUNA)
    return lambda arguments: desk.run(f"publish @ {arguments}", program=LACUNA, check=False)


def test_a_correction_that_has_only_moved_is_not_applied_again(desk):
    job = "./fixes --upsert-by id --allow-duplicates"
    first = desk.write("fixes/first.parquet", id=[1], px=[10])
    desk.publish(job)
    publish = upgrade(desk)
    desk.write("fixes/second.parquet", id=[1], px=[20])
    job += " --by-values --append"
    publish(job)
    first.rename(first.with_name("done.parquet"))
    publish(job)
    assert sorted(desk.rows()) == [(1, 20), (2, 0)]


def test_a_reload_does_not_double_a_file_that_stands_in_for_its_rows(desk):
    desk.publish(f"{desk.write('fixed.parquet', id=[1], px=[1])} --replace mon/a.parquet")
    desk.write("lake/mon/a.parquet", id=[1], px=[2])
    upgrade(desk)("./lake/mon --base ./lake --replace mon/")
    assert sorted(desk.column("id")) == [1, 2]


def test_a_file_that_was_rolled_back_can_be_skipped(desk):
    desk.write("lake/wed/a.parquet", id=[3], px=[666])
    desk.publish("./lake")
    desk.run("rollback @ 1")
    upgrade(desk)("./lake --rolled-back skip")
    assert sorted(desk.column("id")) == [1, 2]


def test_a_new_file_with_a_removed_ones_bytes_is_taken_or_refused(desk):
    publish = upgrade(desk)
    (desk.folder / "lake/mon/a.parquet").rename(desk.folder / "gone")
    publish("--remove mon/a.parquet")
    desk.write("lake/mon/b.parquet", id=[1], px=[0])
    assert publish("./lake").returncode != 0 or sorted(desk.column("id")) == [1, 2]
