"""What 0.2.0 stored keeps its values, or is mended. support/kept/values.py made the store."""

import pyarrow.parquet as pq
import pytest

from support.checking import mend
from support.kept.faults import cluster_of, unpack
from support.kept.values import SYNCED, SYNCED_URL
from support.publishing import columns, names, upgrade_all, values, write

pytest_plugins = ["support.lakes"]


@pytest.fixture(scope="module")
def kept(tmp_path_factory):
    return unpack("4b03eac-values", tmp_path_factory.mktemp("values"))


@pytest.fixture(scope="module")
def cluster(kept):
    with cluster_of(kept) as cluster:
        upgrade_all(cluster)
        yield cluster


@pytest.mark.parametrize(("table", "strike"), [("below", 97.3), ("above", 97.1)])
def test_a_folders_value_is_as_written_in_a_column_that_was_widened(
    cluster, tmp_path, table, strike
):
    def assert_found(expected):
        query = f"SELECT x, strike FROM {table} WHERE NOT isnan(strike)"
        for test in ("true", *(f"strike {sign} {strike}" for sign in ("=", "<=", ">="))):
            assert cluster.host.rows(f"{query} AND {test}") == [[x, strike] for x in expected]
        for sign in ("<", ">", "<>"):
            assert cluster.host.rows(f"{query} AND strike {sign} {strike}") == []

    assert_found([3])
    cluster.run("export", table, tmp_path / "out")
    assert pq.read_table(tmp_path / "out").sort_by("x")["strike"][2].as_py() == strike
    write(tmp_path / f"in/strike={strike}/b.parquet", x=[5])
    cluster.publish(table, tmp_path / "in")
    assert_found([3, 5])
    cluster.run("compact", table)
    assert_found([3, 5])
    assert cluster.host.rows(f"SELECT x FROM {table}") == [[1], [2], [3], [4], [5]]
    cluster.publish(table, "--remove=new.parquet")  # Only neighbours are merged.
    cluster.run("compact", table)
    assert sum(name.startswith("strike=") for name in names(cluster, table)) == 1
    assert_found([3, 5])
    cluster.run("rollback", table, 4)
    cluster.publish(table, f"--delete-where=strike = {strike}")
    assert values(cluster, table) == [1, 2, 4]


def test_of_two_sorted_doubles_the_one_that_lost_rows_stays(cluster):
    mend(cluster, "doubled", ("doubled_rows", "date=1/p.parquet"))
    assert values(cluster, "doubled") == [10, 12]


@pytest.mark.parametrize(("table", "folder"), [("merged", "raw/"), ("rebased", "")])
def test_the_parts_of_an_exported_file_are_found_beside_it(cluster, table, folder):
    assert values(cluster, table) == [1, 1, 2, 2, 3, 3]
    mend(cluster, table, *(("doubled_rows", f"{folder}{name}.parquet") for name in "ab"))
    assert values(cluster, table) == [1, 2, 3]


@pytest.mark.parametrize("order", [[], ["--sort-by=x DESC"]], ids=["joined", "sorted"])
def test_they_are_found_after_a_compaction_has_merged_both(tmp_path, order):
    lake = unpack("4b03eac-values", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        for table, folder in (("merged", "raw/"), ("rebased", "")):
            cluster.run("upgrade", table)
            cluster.run("compact", table, *order)
            assert len(names(cluster, table)) == 1
            mend(cluster, table, *(("doubled_rows", f"{folder}{name}.parquet") for name in "ab"))
            cluster.publish(table, lake / table, "--copies=skip")
            assert values(cluster, table) == [1, 2, 3]


def test_their_bytes_in_another_folder_are_no_doubles(cluster):
    assert values(cluster, "days", "day") == [1, 1, 1, 2, 2, 2]
    cluster.run("check", "days")


def fill_source(minio, lake, source, files):
    url = f"{SYNCED_URL}/{source}"
    minio.files.delete_dir_contents(url.removeprefix("s3://"), missing_dir_ok=True)
    for name in files:
        minio.put(f"{url}/{name}.parquet", (lake / f"{source}.parquet").read_bytes())


@pytest.mark.parametrize(("source", "name"), [("nat", "t"), ("variant", "v")])
def test_a_mended_file_keeps_its_columns_though_a_name_was_reused(
    cluster, kept, minio, source, name
):
    fill_source(minio, kept / "lake", source, "ab")
    cluster.run("sync", f"reused_{source}", f"{SYNCED_URL}/{source}", env=minio.environment())
    assert cluster.host.rows(f"SELECT count(old), count({name}) FROM reused_{source}") == [[1, 1]]
    assert "misread_values" not in cluster.run("check", f"reused_{source}", check=False).stdout


@pytest.mark.parametrize("gains_a_file", [False, True])
def test_the_next_sync_mends_a_folder_that_was_misread(minio, tmp_path, gains_a_file):
    lake = unpack("4b03eac-values", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        for table in SYNCED:
            url, env = f"{SYNCED_URL}/{table}", minio.environment()
            fill_source(minio, lake, table, "ab"[: 1 + gains_a_file])
            first, second = (cluster.run("sync", table, url, env=env) for _ in range(2))
            assert "earlier release" in first.stderr and "earlier release" not in second.stderr
            assert first.stdout == second.stdout
            cluster.run("sync", f"new_{table}", url, env=env)
            assert columns(cluster, table) == columns(cluster, f"new_{table}")
            assert cluster.host.arrow(f"FROM {table}") == cluster.host.arrow(f"FROM new_{table}")
            cluster.run("check", table)
