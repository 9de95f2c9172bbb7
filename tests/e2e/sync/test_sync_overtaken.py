"""A slow sync does not leave behind what its source took back, unseen by a faster one."""

import pytest

from support.delta_log import Log, Thinning, field
from support.publishing import values, write
from support.step_relay import held_at_step

pytestmark = pytest.mark.release_only


def race(cluster, table, source, do, undo):
    cluster.run("sync", table, source)
    before = values(cluster, table)
    do()
    with held_at_step(cluster, 0, "sync", table, source, only="commit") as slow:
        undo()
        cluster.run("sync", table, source)
    assert slow.held and slow.returncode == 0, slow.errors
    assert values(cluster, table) == before


@pytest.mark.parametrize("change", ["added", "removed", "changed"])
def test_in_a_folder(cluster, tmp_path, change):
    def put(name, *rows):
        return lambda: write(tmp_path / f"lake/{name}.parquet", x=rows)

    put("a", 1)()
    remove = put("b", 2)().unlink
    steps = {
        "added": (put("c", 3), (tmp_path / "lake/c.parquet").unlink),
        "removed": (remove, put("b", 2)),
        "changed": (put("b", 3, 4), put("b", 2)),
    }
    race(cluster, "t", tmp_path / "lake", *steps[change])


@pytest.mark.parametrize("change", ["added", "marked"])
def test_in_a_delta_table(cluster, tmp_path, change):
    log = Log(tmp_path / "lake", field("x"), features=["deletionVectors"])
    log.commit(log.add("a", {"x": range(100)}))
    vectors = Thinning(log)
    steps = {
        "added": (
            lambda: log.commit(log.add("b", {"x": [-1]})),
            lambda: log.commit({"remove": {"path": "b"}}),
        ),
        "marked": (lambda: vectors.set("a", [1]), lambda: vectors.set("a", [])),
    }
    race(cluster, "t", log.root, *steps[change])
