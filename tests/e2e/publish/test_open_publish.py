"""Known bugs of the publisher's commands. Each test asks for what should happen."""

import random

import pytest

from harness.tier import blob_paths
from support.publishing import write


def damage_files(cluster):
    for blob in blob_paths(cluster.origin, "*.file"):
        data = bytearray(blob.read_bytes())
        data[40] ^= 1
        blob.write_bytes(data)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="today's rule gives other bytes")
def test_an_original_mends_a_file_that_another_rule_encoded(cluster, tmp_path):
    """An export's encoding stands in for 0.3.0's. Both are known by their original's id."""
    noise = random.Random(1)
    original = write(tmp_path / "a.parquet", x=[noise.gauss() for _ in range(50_000)])
    cluster.publish("first", original)
    cluster.run("export", "first", tmp_path / "out")
    cluster.publish("t", tmp_path / "out", "--keep-encoding")
    cluster.publish("t", "--re-encode")
    damage_files(cluster)
    done = cluster.run("publish", "t", original, check=False)
    if done.returncode != 0 and "its bytes differ from theirs" not in done.stderr:
        pytest.fail(done.stderr)
    assert cluster.host.query("SELECT count(DISTINCT x) FROM t").get("rows") == [[50_000]]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a folder's publish does not look for damage"
)
def test_publishing_a_folder_again_mends_damage_that_nobody_has_met(cluster, tmp_path):
    for first in (0, 9000):
        write(tmp_path / f"lake/{first}.parquet", x=range(first, first + 9000))
    state = f"--state-dir={tmp_path / 'state'}"
    for _ in range(2):  # A file that has only just been written is not remembered.
        cluster.publish("t", tmp_path / "lake", state)
    damage_files(cluster)
    cluster.publish("t", tmp_path / "lake", state)
    assert cluster.host.query("SELECT sum(x % 2) FROM t").get("rows") == [[9000]]
