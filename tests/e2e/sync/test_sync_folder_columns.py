"""A synced folder's table has the columns and types that a new table of its files would."""

from datetime import UTC, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.lakes import on_disk, parquet
from support.publishing import columns, listing, values

pytest_plugins = ["support.lakes"]
pytestmark = on_disk


def assert_like_new(lake, *conditions):
    cluster, fresh = lake.cluster, f"{lake.name}_new"
    cluster.run("sync", fresh, lake.url)
    assert columns(cluster, lake.name) == columns(cluster, fresh)
    for condition in ("true", *conditions):
        sql = f"SELECT COLUMNS(*)::VARCHAR FROM {{}} WHERE {condition} ORDER BY ALL"
        assert (
            cluster.host.rows(sql.format(lake.name)) == cluster.host.rows(sql.format(fresh)) != []
        )
    assert lake.sync() == lake.sync()


def test_a_column_leaves_with_its_last_file(lake):
    lake.put("1.parquet", parquet(x=[1]))
    lake.put("2.parquet", parquet(x=[2], y=[5]))
    lake.sync()
    lake.delete("2.parquet")
    lake.sync()
    assert columns(lake.cluster, lake.name) == [("x", "BIGINT")]
    lake.put("3.parquet", parquet(x=[3], y=["back"]))
    lake.sync()
    assert_like_new(lake)


def ints(*numbers):
    return pa.array(numbers, pa.int32())


NOON = datetime(2027, 1, 5, 12)
TYPES = {
    "integer": ([ints(1), ints(7)], [2**40], "x = 7"),
    "double": ([[1], [2**53 - 1]], [1.5], f"x = {2**53 - 1}"),
    "float": ([pa.array([0.1], pa.float32())], [1.5], "x = 0.1::FLOAT"),
    "both": ([pa.array([1], pa.int8()), pa.array([200], pa.uint8())], [2**40], "x > 127"),
    "decimal": ([[Decimal("1.5")], [Decimal("7.5")]], [Decimal("0.125")], "x = 7.5"),
    "nanos": ([[NOON]], pa.array([1], pa.timestamp("ns")), "x = '2027-01-05 12:00'"),
    "field": ([[{"a": 1}]], [{"a": 2, "b": 3}], "x.a = 1"),
    "element": ([pa.array([[1]], pa.list_(pa.int32()))], [[2**40]], "x[1] = 1"),
}


@pytest.mark.parametrize("merged", [False, True])
@pytest.mark.parametrize("kind", TYPES)
def test_a_type_leaves_with_its_last_file(lake, kind, merged):
    staying, leaving, condition = TYPES[kind]
    for i, x in enumerate(staying * 2):
        lake.put(f"{i}.parquet", parquet(x=x))
    lake.put("1a.parquet", parquet(x=leaving))
    lake.sync()
    if merged:
        lake.cluster.run("compact", lake.name)
    wide, files = lake.sync(), listing(lake.cluster, "files", lake.name)["files"]
    before = lake.rows()
    lake.delete("1a.parquet")
    lake.sync()
    assert columns(lake.cluster, lake.name) != columns(lake.cluster, lake.name, "--at", wide)
    assert_like_new(lake, condition)
    assert all(file in files for file in listing(lake.cluster, "files", lake.name)["files"])
    assert lake.cluster.host.rows(f"FROM rows_since('{lake.name}', '{wide}')") == []
    assert lake.rows(at=[wide]) == before


def test_old_timestamps_lose_the_zone_that_another_file_gave_them(lake):
    lake.put("2.parquet", parquet(x=[NOON.replace(tzinfo=UTC)]))
    old = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    pq.write_table(pa.table({"x": [NOON]}), f"{lake.url}/1.parquet", **old)
    lake.sync()
    lake.delete("2.parquet")
    lake.sync()
    assert_like_new(lake, "x = '2027-01-05 12:00'")


@pytest.mark.parametrize("x", [[Decimal("2.25")], [2.0], ints(2)], ids=["decimal", "whole", "int"])
def test_a_correction_need_not_suit_the_file_that_it_replaces(lake, x):
    lake.put("1.parquet", parquet(x=ints(1)))
    lake.put("2.parquet", parquet(x=[2.5], typo=[1]))
    lake.sync()
    lake.put("2.parquet", parquet(x=x))
    lake.sync()
    assert_like_new(lake, "x = 1", "x > 1")


def test_what_some_file_still_needs_stays(lake):
    for i in range(5):
        wide = {"x": [2**40], "y": pa.nulls(1, pa.string()), "z": [1]}
        lake.put(f"{i}.parquet", parquet(wide) if i == 2 else parquet(x=ints(i)))
    lake.sync()
    before = columns(lake.cluster, lake.name)
    lake.delete("0.parquet")
    lake.sync()
    assert columns(lake.cluster, lake.name) == before
    assert_like_new(lake)


@pytest.mark.parametrize("leaving", ["k=1.5", "k=other", "k=3/venue=A"])
def test_a_folders_column_and_type_leave_too(lake, leaving):
    for folder in ("k=9", "k=10", leaving):
        lake.put(f"{folder}/1.parquet", parquet(x=[1]))
    lake.sync()
    lake.delete(f"{leaving}/1.parquet")
    lake.put("k=11/1.parquet", parquet(x=[2]))
    lake.sync()
    assert columns(lake.cluster, lake.name) == [("x", "BIGINT"), ("k", "BIGINT")]
    assert_like_new(lake, "k = 9", "k > 10")


def test_a_job_keeps_its_options_when_their_columns_files_have_gone(lake):
    job = ("--rename-column=old=new", "--sort-by=y")
    lake.put("k=1/1.parquet", parquet(x=[1], y=[1], old=[1]))
    lake.sync(*job)
    lake.put("k=2/2.parquet", parquet(x=[2]))
    lake.sync(*job)
    lake.delete("k=1/1.parquet")
    assert lake.sync(*job) == lake.sync(*job)
    lake.put("k=3/3.parquet", parquet(x=[3], old=[3]))
    lake.sync(*job)
    assert lake.cluster.host.rows(f"SELECT x, new, k FROM {lake.name} ORDER BY x") == [
        [2, None, 2],
        [3, 3, 3],
    ]


def test_a_column_that_was_left_behind_goes_at_the_next_sync(lake):
    lake.put("1.parquet", parquet(x=ints(1)))
    lake.put("2.parquet", parquet(x=[2], y=[5]))
    lake.sync()
    lake.delete("2.parquet")
    lake.cluster.publish(lake.name, "--remove=2.parquet")
    lake.sync()
    assert columns(lake.cluster, lake.name) == [("x", "INTEGER")]
    assert values(lake.cluster, lake.name) == [1]


@pytest.mark.parametrize(
    ("staying", "name", "first", "again"),
    [
        ("day=2027-01-05/2.parquet", "day=unknown/{}.parquet", {}, {}),
        ("2.parquet", "{}.parquet", {"a": [1]}, {"a": [1], "b": None}),
        ("2.parquet", "{}.parquet", {"s": [{"p": 1, "q": 1}]}, {"s": [{"q": 1}]}),
        ("2.parquet", "{}.parquet", {"x": [2]}, {"x": [2**60 + 1]}),
    ],
    ids=["folder", "column", "field", "integers"],
)
def test_a_file_like_one_that_left_is_taken_again(lake, staying, name, first, again):
    def file(changes):
        usual = {"x": [2.0], "b": [1], "s": [{"p": 1}]}
        return parquet({key: value for key, value in (usual | changes).items() if value})

    lake.put(name.format(1), file(first))
    lake.put(staying, file({}))
    lake.sync()
    before = dict(columns(lake.cluster, lake.name))
    lake.delete(name.format(1))
    lake.sync()
    lake.put(name.format(3), file(again))
    lake.sync()
    assert dict(columns(lake.cluster, lake.name)) == before
    assert values(lake.cluster, lake.name) == [2, *again.get("x", [2])]


def test_a_rename_and_a_type_outlast_the_last_values(lake):
    lake.put("1.parquet", parquet(x=[1], px=[5], note=["halt"]))
    lake.put("2.parquet", parquet(x=[2], note=pa.nulls(1, pa.float64())))
    lake.sync("--rename-column=px=price")
    lake.delete("1.parquet")
    lake.sync()
    assert lake.cluster.host.rows(f"FROM {lake.name} WHERE note = 'halt'") == []
    lake.put("3.parquet", parquet(x=[3], px=[6], note=["go"]))
    lake.sync()
    assert values(lake.cluster, lake.name, "price") == [6, None]


@pytest.mark.parametrize(
    ("second", "kind"), [([2.0, None], "BIGINT"), ([2.0, 2.5, 3.0], "DOUBLE"), ([1e30], "DOUBLE")]
)
def test_whole_floats_become_integers_as_in_a_new_table(lake, second, kind):
    for name, x in (("1", [1]), ("2", second), ("3", [2.5])):
        lake.put(f"{name}.parquet", parquet({'a "b"': x}))
    lake.sync()
    lake.delete("3.parquet")
    lake.sync()
    assert columns(lake.cluster, lake.name) == [('a "b"', kind)]
    assert lake.rows().column(0).to_pylist() == [1, *second]
    above = lake.cluster.host.rows(f'SELECT count(*) FROM {lake.name} WHERE "a ""b""" >= 2')
    assert above == [[len(second) - second.count(None)]]
