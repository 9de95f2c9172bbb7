"""Known faults of exports, and of what earlier releases stored. Each test asks for what is right."""

import datetime as dt

import pyarrow.parquet as pq
import pytest

from support.kept.faults import cluster_of, unpack
from support.publishing import write


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="pyarrow gives the dates of an export's folders as text",
)
def test_pyarrow_gets_dates_from_an_export(shared_cluster, tmp_path):
    write(tmp_path / "in/day=2027-01-05/a.parquet", x=[1])
    shared_cluster.publish("dated", tmp_path / "in")
    shared_cluster.run("export", "dated", tmp_path / "out")
    assert pq.read_table(tmp_path / "out")["day"].to_pylist() == [dt.date(2027, 1, 5)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="readers take an export's hour=10 before its hour=9"
)
def test_an_exports_folders_are_read_in_the_order_of_the_version(shared_cluster, tmp_path):
    for hour in (9, 10):
        write(tmp_path / f"in/hour={hour}/a.parquet", x=[hour])
        shared_cluster.publish("hourly", tmp_path / "in")
    shared_cluster.run("export", "hourly", tmp_path / "out")
    assert pq.read_table(tmp_path / "out")["x"].to_pylist() == [9, 10]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0's export names no originals")
def test_check_finds_originals_beside_their_sorted_exports(tmp_path):
    with cluster_of(unpack("4b03eac-values", tmp_path)) as cluster:
        assert "doubled_rows" in cluster.run("check", "sorted", check=False).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a day with late rows looks the same")
def test_a_copy_doubles_no_row_of_a_window_that_is_loaded_again(shared_cluster, tmp_path):
    for name, rows in (("a", [1, 2]), ("b", [2, 3])):
        shared_cluster.publish("slid", write(tmp_path / f"{name}.parquet", x=rows), "--replace-all")
        shared_cluster.run("export", "slid", tmp_path / name)
        shared_cluster.run("publish", "slid_copy", tmp_path / name, check=False)
    assert shared_cluster.host.rows("FROM slid_copy").count([2]) == 1
