"""A merged file that lists no parts is not doubled by its originals."""

import uuid

import pyarrow.parquet as pq
import pytest

from support.exports import hour
from support.publishing import refusal, values, write


@pytest.fixture
def table():
    return f"untold_{uuid.uuid4().hex}"


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def test_a_merged_file_that_lost_its_parts_is_not_doubled(cluster, table, tmp_path):
    for x in (1, 2):
        write(tmp_path / f"lake/{x}.parquet", x=[x])
    cluster.publish(table, write(tmp_path / "out/compacted-0123456789abcdef.parquet", x=[1, 2]))
    assert "[rows_in_doubt]" in refusal(cluster, "publish", table, tmp_path / "lake")
    assert cluster.host.rows(f"SELECT count(*) FROM {table}") == [[2]]


def test_a_merged_file_that_lost_its_parts_stops_no_smaller_file(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "compacted-0123456789abcdef.parquet", x=[1, 4, 9]))
    for x in (2, 3, 5):
        cluster.publish(table, write(tmp_path / f"lake/{x}.parquet", x=[x]).parent)
    assert values(cluster, table) == [1, 2, 3, 4, 5, 9]


def test_a_merged_file_that_lost_its_parts_is_not_doubled_by_a_later_export(
    cluster, table, tmp_path
):
    copy = f"{table}2"
    files = [hour(tmp_path / f"{number}.parquet", number) for number in (1, 2, 3)]
    untold = tmp_path / "compacted-0123456789abcdef.parquet"
    cluster.publish(copy, write(untold, pq.read_table(files).to_pydict()))
    cluster.publish(table, *files[:2])
    cluster.run("compact", table)
    out = tmp_path / "out"
    cluster.run("export", table, out)
    assert "[rows_in_doubt]" in refusal(cluster, "publish", copy, out)


@pytest.mark.parametrize("kind", [int, float])
def test_one_part_of_a_merged_file_that_lost_its_parts_is_not_doubled(
    cluster, table, tmp_path, kind
):
    def file(name, *xs):
        return write(
            tmp_path / f"{name}.parquet", {'a "b"': [0] * len(xs), "x": [kind(x) for x in xs]}
        )

    cluster.publish(table, file("compacted-0123456789abcdef", 1, 2, 5, 9))
    assert "[rows_in_doubt]" in refusal(cluster, "publish", table, file("1", 1, 2))
    cluster.publish(table, file("new", 2, 4))
    assert values(cluster, table) == [1, 2, 2, 4, 5, 9]


@pytest.mark.parametrize("expired", [False, True])
@pytest.mark.parametrize("cut", [1, 2])
def test_a_cut_part_of_a_merged_file_that_lost_its_parts_is_not_doubled(
    cluster, table, tmp_path, cut, expired
):
    cluster.publish(table, write(tmp_path / "compacted-0123456789abcdef.parquet", x=[1, 2, 5, 9]))
    cluster.publish(table, f"--delete-where=x = {cut}")
    if expired:
        cluster.run("expire", table, "--older-than=0", "--keep-last=1")
    part = write(tmp_path / "1.parquet", x=[1, 2])
    assert "[rows_in_doubt]" in refusal(cluster, "publish", table, part)
    cluster.publish(table, write(tmp_path / "new.parquet", x=[10 if expired else 4]))
    assert values(cluster, table) == sorted([3 - cut, 5, 9, 10 if expired else 4])


@pytest.mark.parametrize("least", ["a", "it's", "é" * 99, "a" * 999], ids=range(4))
def test_fractions_and_texts_tell_a_part_of_a_merged_file_that_lost_its_parts(
    cluster, tmp_path, table, least
):
    merged = tmp_path / "compacted-0123456789abcdef.parquet"
    cluster.publish(table, write(merged, x=[0.1, 1.1, 2.7, 9.3], who=["", least, "ü", "üü"]))
    part = write(tmp_path / "part.parquet", x=[1.1, 2.7], who=[least, "ü"])
    assert "[rows_in_doubt]" in refusal(cluster, "publish", table, part)
    cluster.publish(table, write(tmp_path / "new.parquet", x=[1.1, 2.7], who=["b", "c"]))
    assert values(cluster, table) == [0.1, 1.1, 1.1, 2.7, 2.7, 9.3]


def test_new_ratings_are_taken_beside_a_merged_file_that_lost_its_parts(cluster, table, tmp_path):
    merged = tmp_path / "compacted-0123456789abcdef.parquet"
    cluster.publish(table, write(merged, stars=[1, 5, 5], who=["a", "m", "z"]))
    cluster.publish(table, write(tmp_path / "new.parquet", stars=[1, 5], who=["b", "c"]))
    assert values(cluster, table, "who") == list("abcmz")
