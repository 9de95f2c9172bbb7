"""Python's writer commits each batch once and in order, with its channel's offset."""

import datetime
import decimal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import lacuna
from harness.program import ROOT
from support.feeding import in_order, offsets, open_writer
from support.publishing import assert_same_rows, columns, write


@pytest.fixture
def table(request):
    return f"t{abs(hash(request.node.name))}"


def test_it_takes_every_kind_of_frame_and_the_next_writer_goes_on(shared_cluster, table):
    frames = [pd.DataFrame, pl.DataFrame, pa.table, pa.record_batch, dict]
    with open_writer(shared_cluster, table) as writer:
        assert (writer.offset, writer.flush()) == (None, None)
        for x, frame in enumerate(frames):
            writer.write(frame({"x": [x], "s": [f"é{x}"]}), offset=10 * x)
        token = writer.flush()
        assert writer.offset == 40
    assert in_order(shared_cluster, table, "s || x", at=token) == [f"é{x}{x}" for x in range(5)]
    with open_writer(shared_cluster, table) as writer:
        assert writer.offset == 40
        writer.write({"x": [5]})
    assert offsets(shared_cluster, table) == {"a": 40}
    assert in_order(shared_cluster, table) == list(range(6))
    with pytest.raises(lacuna.Error, match="closed"):
        writer.write({"x": [6]})


def test_its_types_are_those_of_a_published_file(shared_cluster, table, tmp_path):
    rows = pa.table(
        {
            "ns": pa.array([1, None], pa.timestamp("ns", "America/New_York")),
            "seconds": pa.array([1, 2], pa.timestamp("s")),
            "took": pa.array([5, None], pa.duration("ms")),
            "day": [datetime.date(2027, 1, 5), None],
            "price": [decimal.Decimal("1.25"), None],
            "symbol": pa.array(["A", None]).dictionary_encode(),
            "sizes": [[1, None], []],
            "quote": [{"bid": float("nan")}, None],
            "count": pa.array([2**64 - 1, 0], pa.uint64()),
        }
    )
    shared_cluster.publish(f"{table}_file", write(tmp_path / "a.parquet", rows))
    with open_writer(shared_cluster, table) as writer:
        writer.write(rows)
    assert columns(shared_cluster, table) == columns(shared_cluster, f"{table}_file")
    sql = "SELECT COLUMNS(*)::VARCHAR FROM " + table
    assert shared_cluster.host.rows(sql) == shared_cluster.host.rows(sql + "_file")


def test_categories_may_differ_from_batch_to_batch(shared_cluster, table):
    kinds = {"s": pl.Categorical, "l": pl.List(pl.Categorical)}
    with open_writer(shared_cluster, table) as writer:
        for text in "abc":
            writer.write(pl.DataFrame({"s": [text], "l": [[text]]}, kinds))
        for text in "def":
            writer.write(pd.DataFrame({"s": pd.Categorical([text]), "l": [[text]]}))
    assert in_order(shared_cluster, table, "s || l[1]") == [2 * text for text in "abcdef"]


def test_equal_batches_all_go_in_and_an_empty_one_moves_the_offset(shared_cluster, table, tmp_path):
    with open_writer(shared_cluster, table) as writer:
        writer.write({"x": []}, offset=-1)
        for offset in range(3):
            writer.write({"x": [7]}, offset=offset)
            writer.flush()
        writer.write({"x": []}, offset=9)
    assert offsets(shared_cluster, table) == {"a": 9}
    shared_cluster.run("check", table)
    shared_cluster.run("export", table, tmp_path / "out")
    shared_cluster.publish(f"{table}_copy", tmp_path / "out")
    assert in_order(shared_cluster, f"{table}_copy") == [7, 7, 7]


BAD_TEXT = pa.array([b"\xff"]).view(pa.string())
UNION = pa.UnionArray.from_sparse(pa.array([0], pa.int8()), [pa.array([1])])


@pytest.mark.parametrize(
    ("batch", "offset", "words"),
    [
        ({"x": ["text"]}, 5, "VARCHAR"),
        ({"y": [1]}, 5, "Use `lacuna publish`"),
        ({"x": [1], "X": [2]}, 5, "'X'"),
        ({"x": [1], "u": UNION}, 5, "Parquet can't hold"),
        ({"x": [1], "s": BAD_TEXT}, 5, "UTF8"),
        ({"x": [1], "y": [1, 2]}, 5, "length"),
        ("x", 5, "cannot write"),
        ({"x": [1]}, 2, "reached offset 2"),
        ({"x": [1]}, 5.5, "integer"),
        ({"x": [1]}, 2**63, "integer"),
    ],
)
def test_a_bad_batch_is_refused_and_loses_no_other(shared_cluster, table, batch, offset, words):
    with open_writer(shared_cluster, table) as writer:
        writer.write({"x": [1]}, offset=1)
        writer.write({"x": [2]}, offset=2)
        with pytest.raises(lacuna.BadBatch, match=words) as caught:
            writer.write(batch, offset=offset)
        assert caught.value.offset == offset
        writer.write({"x": [3]}, offset=3)
    assert in_order(shared_cluster, table) == [1, 2, 3]
    assert columns(shared_cluster, table) == [("x", "BIGINT")]


def test_a_batch_whose_values_are_bad_is_found_among_others(shared_cluster, table, tmp_path):
    shared_cluster.publish(table, write(tmp_path / "a.parquet", x=["0"]), "--sort-by=x::INT")
    refused = []
    writer = open_writer(shared_cluster, table)
    for x in range(1, 12):
        try:
            writer.flush() if x == 11 else writer.write({"x": ["?" if x == 6 else str(x)]}, x)
        except lacuna.BadBatch as error:
            refused.append(error.offset)
            writer.write({}, error.offset)
    writer.close()
    assert refused == [6]
    assert in_order(shared_cluster, table, "x::INT") == [0, 1, 2, 3, 4, 5, 7, 8, 9, 10]


def test_it_follows_what_others_do_to_its_table(shared_cluster, table, tmp_path):
    cluster = shared_cluster
    with open_writer(cluster, table) as writer:

        def commit(offset, **batch):
            writer.write(batch, offset)
            writer.flush()

        commit(1, x=pa.array([1, 2], pa.int32()))
        commit(2, x=[2**40])
        cluster.publish(table, write(tmp_path / "a.parquet", x=[3]))
        cluster.run("compact", table)
        cluster.publish(table, "--delete-where=x = 2")
        cluster.run("expire", table, "--older-than=0", "--keep-last=1")
        commit(3, x=[4], y=["new"])
        cluster.publish(table, "--rename-column=x=z", "--sort-by=z")
        commit(4, x=[6, 5], y=["a", "b"])
        assert in_order(cluster, table, "z") == [1, 2**40, 3, 4, 5, 6]
        path = write(tmp_path / "b.parquet", z=[7])
        cluster.publish(table, path, "--replace-all")
        assert_same_rows(cluster, table, path)
        assert offsets(cluster, table) == {"a": 4}
        commit(5, z=[8])
    assert in_order(cluster, table, "z") == [7, 8]


def test_a_second_writer_shuts_out_a_busy_first(shared_cluster, table):
    first = open_writer(shared_cluster, table)
    first.write({"x": [0]}, offset=0)

    def keep_writing():
        with pytest.raises(lacuna.ShutOut, match="another writer"):
            while True:
                first.write({"x": [first.offset + 1]}, offset=first.offset + 1)
                first.flush()

    with ThreadPoolExecutor() as pool:
        busy = pool.submit(keep_writing)
        with open_writer(shared_cluster, table) as second:
            last = second.offset + 1
            second.write({"x": [last]}, offset=last)
        busy.result()
    with pytest.raises(lacuna.ShutOut):
        first.write({"x": [-1]})
    assert in_order(shared_cluster, table) == list(range(last + 1))


def test_channels_that_start_together_each_keep_their_order(shared_cluster, table):
    def feed(channel):
        with open_writer(shared_cluster, table, channel) as writer:
            for x in range(40):
                writer.write({"channel": [channel], "x": [x]}, offset=x)
                if x % 10 == 0:
                    writer.flush()

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(feed, "abcd"))
    rows = shared_cluster.host.rows(f"SELECT channel, x FROM {table}")
    assert sorted(rows, key=lambda row: row[0]) == [[c, x] for c in "abcd" for x in range(40)]
    assert offsets(shared_cluster, table) == dict.fromkeys("abcd", 39)


def test_a_rollback_takes_offsets_back_with_the_rows(shared_cluster, table):
    idle, moved = (open_writer(shared_cluster, table, name) for name in ("idle", "moved"))
    idle.write({"x": [1]}, offset=1)
    moved.write({"x": [2]}, offset=2)
    token = moved.flush()
    moved.write({"x": [3]}, offset=3)
    moved.flush()
    late = open_writer(shared_cluster, table, "late")
    shared_cluster.run("rollback", table, token)
    assert offsets(shared_cluster, table) == {"idle": 1, "moved": 2}
    for writer in (moved, late):
        with pytest.raises(lacuna.ShutOut), writer:
            writer.write({"x": [4]}, offset=4)
    with idle:
        idle.write({"x": [5]}, offset=5)
    assert in_order(shared_cluster, table) == [1, 2, 5]


def test_offsets_go_with_a_dropped_table_and_come_back_with_it(shared_cluster, table):
    writer = open_writer(shared_cluster, table)
    writer.write({"x": [1]}, offset=1)
    shared_cluster.run("drop", table)
    with pytest.raises(lacuna.ShutOut, match="dropped"), writer:
        writer.write({"x": [2]}, offset=2)
    shared_cluster.run("drop", table, "--undo")
    assert offsets(shared_cluster, table) == {"a": 1}
    shared_cluster.run("drop", table)
    with open_writer(shared_cluster, table) as writer:
        assert writer.offset is None
        writer.write({"x": [0]}, offset=0)
    assert in_order(shared_cluster, table) == [0]


def test_a_forgotten_channel_leaves_its_rows(shared_cluster, table):
    writer = open_writer(shared_cluster, table)
    writer.write({"x": [1]}, offset=1)
    shared_cluster.run("channels", table, "--forget=a")
    assert (offsets(shared_cluster, table), offsets(shared_cluster, table, "--at=1")) == (
        {},
        {"a": 1},
    )
    with pytest.raises(lacuna.ShutOut), writer:
        writer.write({"x": [2]}, offset=2)
    assert (
        "no channel 'a'" in shared_cluster.run("channels", table, "--forget=a", check=False).stderr
    )
    assert in_order(shared_cluster, table) == [1]


def test_it_says_why_it_cannot_open(shared_cluster, table, tmp_path, monkeypatch):
    shared_cluster.publish(table, write(tmp_path / "a.parquet", x=[1]))
    for options, words in [
        ({"table": "--help"}, "can't name a table"),
        ({"channel": "../a b"}, "can't name a channel"),
        ({"config": tmp_path / "absent.toml"}, "absent.toml"),
        ({"config": shared_cluster.host.config}, "publish"),
        ({"keep_versions": "1ms"}, "a second"),
    ]:
        with pytest.raises(lacuna.Error, match=words):
            open_writer(shared_cluster, **{"table": table} | options)
    monkeypatch.setenv("LACUNA_BIN", str(tmp_path / "absent"))
    with pytest.raises(lacuna.Error, match="PATH"):
        open_writer(shared_cluster, table)


def test_a_script_that_just_ends_loses_nothing(shared_cluster, table):
    script = (
        "import lacuna, sys\n"
        "writer = lacuna.writer(sys.argv[1], channel='a', config=sys.argv[2])\n"
        "for x in range(50): writer.write({'x': [x]})"
    )
    line = [sys.executable, "-c", script, table, shared_cluster.publisher_config]
    subprocess.run(line, cwd=ROOT / "python", check=True)
    assert in_order(shared_cluster, table) == list(range(50))
