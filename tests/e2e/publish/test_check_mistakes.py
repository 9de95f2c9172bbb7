"""`check` finds renames, lost folders and misplaced corrections, and its advice mends them."""

import re
import shlex

import pytest

from support.checking import findings
from support.kept.faults import cluster_of, unpack
from support.publishing import upgrade_all, values


@pytest.fixture(scope="module")
def kept(tmp_path_factory):
    return unpack("c472ea5-mistakes", tmp_path_factory.mktemp("mistakes"))


@pytest.fixture(scope="module")
def cluster(kept):
    with cluster_of(kept) as cluster:
        upgrade_all(cluster)
        yield cluster


def advice(cluster, table, *expected, **words):
    """The commands that the table's one finding gives, with `words` put in."""
    (finding,) = findings(cluster, table)
    assert (finding["reason"], finding["file"], finding["column"]) == expected
    commands = re.findall("`lacuna (.*?)`", finding["mend"])
    return [[words.get(word, word) for word in shlex.split(command)] for command in commands]


def test_a_silent_rename(cluster, kept):
    finding = ("renamed_column", "10.parquet", "px")
    file = kept / "lake/renamed/10.parquet"
    for command in advice(cluster, "renamed", *finding, ORIGINAL=file, NAME=file.name)[:2]:
        cluster.run(*command)
    assert values(cluster, "renamed", "px") == [100, 101]
    cluster.run(*advice(cluster, "differing", *finding)[2])
    assert findings(cluster, "renamed") == findings(cluster, "differing") == []


def test_a_lost_folder(cluster, kept):
    lake = kept / "lake/dated"
    finding = ("lost_partition", "5.parquet", "date")
    file = lake / "date=2026-03-05/5.parquet"
    cluster.run(*advice(cluster, "dated", *finding, ORIGINAL=file, DIR=lake)[0])
    assert cluster.host.rows("FROM dated") == [[5, "2026-03-05"], [6, "2026-03-06"]]
    cluster.run(*advice(cluster, "undated", *finding)[1])
    assert findings(cluster, "dated") == findings(cluster, "undated") == []


@pytest.mark.parametrize("table", ["moved", "moved_and_merged"])
def test_a_correction_out_of_place(cluster, table):
    assert cluster.host.rows(f"SELECT hour FROM {table}") == [[10], [12], [11]]
    cluster.run(*advice(cluster, table, "correction_out_of_place", "11.parquet", None)[0])
    assert cluster.host.rows(f"SELECT hour FROM {table}") == [[10], [11], [12]]
    assert findings(cluster, table) == []


def test_a_sound_table_passes_and_keeps_out_what_was_removed_from_it(cluster, kept):
    assert findings(cluster, "sound") == []
    cluster.publish("sound", kept / "lake/sound")
    assert values(cluster, "sound", "hour") == [11, 12, 13]
