"""The next sync mends the tables that the last release synced, which support/kept/syncs.py made."""

import shutil
import tarfile

import pytest

from harness.cluster import Cluster
from support.kept import STORES
from support.publishing import listing, refusal, write


@pytest.fixture(scope="module")
def lake(tmp_path_factory):
    folder = tmp_path_factory.mktemp("syncs")
    with tarfile.open(STORES / "syncs/c472ea5.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    return folder / "lake"


@pytest.fixture(scope="module")
def cluster(lake):
    with Cluster(lake.parent / "cluster") as cluster:
        cluster.origin.destroy()
        shutil.move(lake.parent / "origin", cluster.origin.data)
        cluster.origin.start()
        yield cluster


@pytest.mark.parametrize(
    ("table", "wanted", "wrong", "right"),
    [
        ("restored", "*", [[1, None], [2, None]], [[1, -1], [2, -2]]),
        ("merged", "*", [[1, None], [2, None]], [[1, -1], [2, -2]]),
        ("returned", "*", [[1, -1]], [[1]]),
        ("readded", "*", [[1]], [[2]]),
        ("narrow", "a + 1::FLOAT", [[2**24]], [[2**24 + 1]]),
    ],
)
def test_what_was_misread_is_mended(cluster, lake, table, wanted, wrong, right):
    sql = f"SELECT {wanted} FROM {table} ORDER BY 1"
    assert cluster.host.rows(sql) == wrong
    first, second = (cluster.run("sync", table, lake / table) for _ in range(2))
    assert "earlier release" in first.stderr and "earlier release" not in second.stderr
    assert first.stdout == second.stdout and cluster.host.rows(sql) == right


def test_a_sound_table_keeps_its_files_but_is_no_folder(cluster, lake, tmp_path):
    files = listing(cluster, "files", "sound")["files"]
    shutil.copytree(lake / "sound", tmp_path / "bare", ignore=shutil.ignore_patterns("_delta_log"))
    assert "log is missing" in refusal(cluster, "sync", "sound", tmp_path / "bare")
    cluster.run("sync", "sound", lake / "sound")
    assert listing(cluster, "files", "sound")["files"] == files
    assert cluster.host.rows("FROM sound ORDER BY a") == [[1, None], [2, None], [3, -3]]


@pytest.mark.parametrize("table", ["adopter", "folder"])
def test_a_table_adopts_its_next_source_and_no_other(cluster, lake, tmp_path, table):
    cluster.run("sync", table, write(tmp_path / "other.parquet", a=[9]).parent)
    assert cluster.host.rows(f"FROM {table}") == [[9]]
    assert "--take-over" in refusal(cluster, "sync", table, lake / table)
