"""Ordinary jobs that still leave other rows than were meant. Each test asks for what is right."""

import pytest

from support.publishing import write

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_a_merged_file_keeps_its_parts_names_under_another_name(shared_cluster, tmp_path):
    shared_cluster.publish("parts", *(write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2)))
    shared_cluster.run("compact", "parts")
    shared_cluster.run("export", "parts", tmp_path / "out")
    merged = next((tmp_path / "out").glob("*.parquet")).rename(tmp_path / "renamed.parquet")
    shared_cluster.publish("copy", merged)
    assert shared_cluster.host.rows("SELECT _file FROM copy") == [["1.parquet"], ["2.parquet"]]
