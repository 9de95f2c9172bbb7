"""A file's Bloom filters are a blob of their own, which can be lost without it."""

import random

import pytest

from harness.tier import blob_paths
from support.publishing import listing, write


@pytest.mark.parametrize("remedy", ["restore", "index"])
def test_lost_tells_of_a_filter_file_and_its_advice_mends_that(cluster, tmp_path, remedy):
    write(tmp_path / "lake/ids.parquet", x=random.Random(0).sample(range(1 << 40), 100_000))
    cluster.publish("t", tmp_path / "lake")
    cluster.run("backup", tmp_path / "vault")
    [file] = listing(cluster, "files", "t")["files"]
    [filters] = (path for path in blob_paths(cluster.origin, "*.file") if path.stem != file["id"])
    filters.unlink()
    done = cluster.run("lost", "t")
    assert not done.stdout and "the filters of ids.parquet" in done.stderr
    [loss] = listing(cluster, "lost")
    assert (loss["files"], loss["filters"]) == ([], ["ids.parquet"])
    if remedy == "restore":
        cluster.run("restore", tmp_path / "vault")
    else:
        cluster.run("index", "t", "--filters")
    assert filters.exists() and listing(cluster, "lost") == []
