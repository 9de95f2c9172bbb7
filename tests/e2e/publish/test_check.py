"""`check` finds what an earlier release took in wrongly, and its advice mends it."""

import shutil

import pytest

from support.checking import findings, mend
from support.kept.faults import cluster_of, unpack
from support.publishing import upgrade_all, values, write


@pytest.fixture(scope="module")
def kept(tmp_path_factory):
    return unpack("9f30f78", tmp_path_factory.mktemp("faults"))


@pytest.fixture(scope="module")
def cluster(kept):
    with cluster_of(kept) as cluster:
        upgrade_all(cluster)
        yield cluster


def test_a_double_inside_a_merged_file(cluster):
    assert values(cluster, "doubled") == [1, 2, 2, 3]
    mend(cluster, "doubled", ("doubled_rows", "sym=A/2.parquet"))
    assert values(cluster, "doubled") == [1, 2, 3]


def test_a_replay_after_a_resort(cluster, tmp_path):
    cluster.publish("replayed", write(tmp_path / "3.parquet", x=[3]))
    assert values(cluster, "replayed") == [1, 1, 2, 3]
    assert findings(cluster, "replayed", "--prefix=3") == []
    mend(cluster, "replayed", ("doubled_rows", "1.parquet"))
    assert values(cluster, "replayed") == [1, 2, 3]


def test_folder_values(cluster):
    query = "SELECT min(code), max(strike) FROM folders"
    assert cluster.host.rows(query) == [[1, "97.5"]]
    zeros = ("partition_zeros", "code=000001/strike=197.5/a.parquet")
    mend(cluster, "folders", zeros, ("partition_text", None))
    assert cluster.host.rows(query) == [["000001", 197.5]]


def test_a_misread_file_is_published_again(cluster, kept):
    (finding,) = findings(cluster, "lags")
    assert finding["reason"] == "misread_values" and "'lag'" in finding["message"]
    (name,) = cluster.run("files", "lags", "--names").stdout.split()
    original = next((kept / "lake").rglob(name))
    assert "as an earlier release read it" in cluster.run("publish", "lags", original).stderr
    rows = cluster.host.rows("FROM lags")
    copy = shutil.copy(original, kept / "second-name.parquet")
    assert "has the same bytes as" in cluster.run("publish", "lags", copy, check=False).stderr
    cluster.publish("lags", write(kept / "other.parquet", other=[1]), "--allow-column-changes")
    cluster.publish("lags", "--remove=other.parquet", "--drop-column=other")
    assert "has the same bytes as" in cluster.run("publish", "lags", copy, check=False).stderr
    assert cluster.host.rows("FROM lags") == rows
    assert findings(cluster, "lags") == [finding]
    cluster.publish("lags", original, "--remove", name)
    assert findings(cluster, "lags") == []
    assert cluster.host.rows("SELECT DISTINCT typeof(lag) FROM lags") == [["DURATION"]]


@pytest.mark.parametrize(("table", "words"), [("twins", "'b' and 'B'"), ("iceberg", "Iceberg")])
def test_what_only_the_originals_can_mend(cluster, table, words):
    done = cluster.run("check", table, check=False)
    assert done.returncode == 1 and "found 1 problem" in done.stderr
    assert f"{table}.parquet: " in done.stdout and words in done.stdout


def test_a_sound_table_passes_and_takes_no_double_of_its_old_files(cluster, kept):
    assert findings(cluster, "sound") == []
    cluster.publish("sound", kept / "lake/sound/day=1/a.parquet")
    assert values(cluster, "sound", "day") == [1, 2]


def test_originals_are_found_beside_an_export_that_took_in_their_folders(tmp_path):
    with cluster_of(unpack("4b03eac-doubled-partitions", tmp_path)) as cluster:
        assert "--remove k-1.5/a.parquet" in cluster.run("check", "t", check=False).stdout
        cluster.publish("t", "--remove", "k-1.5/a.parquet")
        cluster.run("check", "t")
        assert cluster.host.rows("SELECT x FROM t") == [[1]]
