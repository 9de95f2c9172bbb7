"""The remedy that `check` gives changes nothing else."""

import re
import shlex

import pytest

from support.checking import findings, mend
from support.kept.faults import cluster_of, unpack
from support.kept.remedies import write_nat
from support.publishing import refusal, upgrade_all, values


@pytest.fixture(scope="module")
def kept(tmp_path_factory):
    return unpack("4b03eac-remedies", tmp_path_factory.mktemp("remedies"))


@pytest.fixture(scope="module")
def cluster(kept):
    with cluster_of(kept) as cluster:
        upgrade_all(cluster)
        yield cluster


@pytest.mark.parametrize("table", ["plain", "merged"])
def test_each_file_keeps_its_folder(cluster, kept, table):
    lake, query = kept / "lake", f"SELECT day, x FROM {table}"
    before = cluster.host.rows(query)
    for finding in findings(cluster, table):
        file = lake / finding["file"]
        words = {"ORIGINAL": file, "ORIGINALS": file.parent, "DIR": lake}
        command = shlex.split(re.search("`lacuna (.*?)`", finding["mend"])[1])
        cluster.run(*(words.get(word, word) for word in command))
    cluster.publish(table, lake)
    assert cluster.host.rows(query) == before
    assert cluster.host.rows(f"SELECT count(t) FROM {table}") == [[3]]
    assert findings(cluster, table) == []


def test_deleted_rows_are_spoken_of_first(cluster):
    whole, thinned = (finding["mend"] for finding in findings(cluster, "erased"))
    assert "--delete-where" not in whole
    assert thinned.startswith("first leave out") and "version 3" in thinned


def test_a_synced_table_is_not_told_to_publish(cluster):
    (remedy,) = {finding["mend"] for finding in findings(cluster, "synced")}
    assert "into a new table" in remedy and "publish" not in remedy


def test_a_namesake_of_another_day_is_not_offered_for_removal(cluster, kept):
    cluster.publish("named", kept / "lake/day=5/part.0.parquet")
    message = refusal(cluster, "publish", "named", kept / "lake/day=6/part.0.parquet")
    assert "--base" in message and "add `--remove" not in message


def test_of_two_doubles_the_one_that_lost_rows_stays(cluster):
    mend(cluster, "doubled", ("doubled_rows", "date=1/p.parquet"))
    assert values(cluster, "doubled") == [10, 12]


def test_a_lost_file_that_was_misread_is_not_taken_for_mended(tmp_path):
    lake = unpack("4b03eac-remedies", tmp_path) / "lake"
    for blob in (tmp_path / "origin/blobs/plain").glob("*.file"):
        blob.unlink()
    with cluster_of(tmp_path) as cluster:
        assert "is lost or damaged" in refusal(cluster, "publish", "plain", lake)
        cluster.publish("plain", lake, "--remove=day=5/", "--remove=day=6/")
        assert values(cluster, "plain") == [50, 51, 60, 61, 62, 63]


@pytest.mark.parametrize("table", ["plain", "merged"])
def test_the_export_of_misread_files_knows_them(tmp_path, table):
    lake = unpack("4b03eac-remedies", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        cluster.publish(table, "--remove=day=5/")
        cluster.run("export", table, tmp_path / "out")
        cluster.publish(table, tmp_path / "out", "--replace-all", "--allow-duplicates")
        cluster.publish(table, lake)
        assert values(cluster, table) == [60, 61, 62, 63]


def test_a_mended_file_is_not_called_removed(tmp_path):
    lake = unpack("4b03eac-remedies", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        cluster.publish("plain", lake)
        cluster.publish("plain", lake / "day=6", "--base", lake, "--remove=day=6/")
        assert "took out" not in cluster.run("publish", "plain", lake).stderr
        assert values(cluster, "plain") == [50, 51, 60, 61, 62, 63]


def test_a_guarded_correction_brings_no_misread_file_back(tmp_path):
    lake = unpack("4b03eac-remedies", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        basis = cluster.publish("plain", "--remove=day=5/")
        write_nat(lake / "day=6/part.1.parquet", 72)
        cluster.publish("plain", lake, "--remove=day=6/part.1.parquet", "--based-on", basis)
        assert values(cluster, "plain") == [60, 61, 72, 73]


def test_the_remedy_for_resorted_doubles_keeps_a_deletion(tmp_path):
    with cluster_of(unpack("4b03eac-remedies", tmp_path)) as cluster:
        cluster.run("upgrade", "doubled")
        cluster.run("compact", "doubled", "--sort-by=x")
        advice = cluster.run("check", "doubled", check=False).stdout
        (command,) = re.findall("take it out: `lacuna (.*?)`", advice)
        cluster.run(*command.split())
        assert values(cluster, "doubled") == [10, 12]
