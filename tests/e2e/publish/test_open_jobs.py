"""Ordinary jobs that still leave other rows than were meant. Each test asks for what is right."""

import pytest

from support.publishing import values, write

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_names_with_fractions_go_in_the_order_of_their_numbers(shared_cluster, tmp_path):
    for x in (9.25, 9.5):
        write(tmp_path / f"lake/t-{x}.parquet", x=[x])
    shared_cluster.publish("fractions", tmp_path / "lake")
    assert shared_cluster.host.rows("FROM fractions") == [[9.25], [9.5]]


def test_an_append_of_a_removed_file_adds_its_rows_or_fails(shared_cluster, tmp_path):
    shared_cluster.publish("again", write(tmp_path / "1.parquet", x=[1]))
    line = f"{write(tmp_path / '2.parquet', x=[2])}\n"
    shared_cluster.run("append", "again", input=line)
    shared_cluster.publish("again", "--delete-where=x = 2")
    done = shared_cluster.run("append", "again", input=line, check=False)
    assert done.returncode != 0 or values(shared_cluster, "again") == [1, 2]


def test_a_merged_file_keeps_its_parts_names_under_another_name(shared_cluster, tmp_path):
    shared_cluster.publish("parts", *(write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2)))
    shared_cluster.run("compact", "parts")
    shared_cluster.run("export", "parts", tmp_path / "out")
    merged = next((tmp_path / "out").glob("*.parquet")).rename(tmp_path / "renamed.parquet")
    shared_cluster.publish("copy", merged)
    assert shared_cluster.host.rows("SELECT _file FROM copy") == [["1.parquet"], ["2.parquet"]]
