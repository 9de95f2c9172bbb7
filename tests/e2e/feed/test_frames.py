"""A writer commits the values that a frame holds, as `publish` and `feed` do, or refuses it."""

import collections
import uuid

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import lacuna
from support.feeding import feed, in_order, open_writer

FRAME = pd.DataFrame({"size": [100, 200], "price": [1.5, 2.5]})


@pytest.fixture
def table():
    return f"t{uuid.uuid4().hex}"


def stream_of(*frames):
    sink, first = pa.BufferOutputStream(), pa.table(frames[0])
    with pa.ipc.new_stream(sink, first.schema) as out:
        for frame in frames:
            out.write(pa.table(frame))
    return sink.getvalue().to_pybytes()


@pytest.mark.parametrize(
    "index",
    [
        pd.date_range("2027-01-05", periods=2, tz="UTC"),
        pd.Index(["AAPL", "MSFT"]),
        pd.Index([0.5, 1.5]),
        pd.Index([1.5, 2.5]),
        pd.Index([7, 9], "int32"),
        pd.Index([7, 9], "uint64"),
        pd.MultiIndex.from_tuples([(7, "x"), (9, "y")]),
        pd.Index([1_800_000_000_000, 1_800_000_000_001]),
        pd.MultiIndex.from_tuples([("A", "x"), ("B", "y")], names=["symbol", None]),
        pd.RangeIndex(15, 21, 3, name="seq"),
    ],
)
def test_every_way_in_keeps_an_index(shared_cluster, table, tmp_path, index):
    frame = FRAME.set_axis(index)
    frame.to_parquet(tmp_path / "a.parquet")
    shared_cluster.publish(table, tmp_path / "a.parquet")
    published = shared_cluster.host.arrow(f"FROM {table}").to_pylist()
    assert len(published[0]) == 2 + index.nlevels
    assert feed(shared_cluster, table, stream_of(frame))[0] == 0
    with open_writer(shared_cluster, table) as writer:
        writer.write(frame)
        writer.write(pa.table(frame))
    assert shared_cluster.host.arrow(f"FROM {table}").to_pylist() == published * 4


def test_row_numbers_are_left_out(shared_cluster, table, caplog):
    with open_writer(shared_cluster, table) as writer:
        writer.write(FRAME)
        assert "row numbers" not in caplog.text
        writer.write(FRAME.iloc[[1, 0, 1]])
        writer.write(dict(FRAME[1:]))
    assert shared_cluster.host.arrow(f"FROM {table}").shape == (6, 2)
    assert caplog.text.count("row numbers") == 1


@pytest.mark.parametrize("form", [pd.DataFrame, dict])
@pytest.mark.parametrize("ids", [[7, 9], [0, 1], [1, 0], range(1001, 1003)])
def test_a_new_table_keeps_an_unnamed_index_of_small_ids(shared_cluster, table, form, ids):
    for some in (ids, [3, 4]):
        with open_writer(shared_cluster, table) as writer:
            writer.write(form(FRAME.set_axis(some)))
            writer.write(form(FRAME.set_axis([5, 2])))
    assert in_order(shared_cluster, table, "__index_level_0__") == [*ids, 5, 2, 3, 4, 5, 2]


@pytest.mark.parametrize("ids", [None, [7, 9]])
def test_a_writer_that_was_opened_before_its_table_goes_by_that_tables_columns(
    shared_cluster, table, ids
):
    with open_writer(shared_cluster, table, "second") as second:
        with open_writer(shared_cluster, table, "first") as first:
            first.write(FRAME.set_axis(ids) if ids else FRAME)
        second.write(FRAME[1:])
    rows = shared_cluster.host.rows(f"FROM {table}")
    assert [row[2:] for row in rows] == ([[7], [9], [1]] if ids else [[]] * 3)


def test_a_table_that_an_empty_frame_creates_has_room_for_its_ids(shared_cluster, table):
    frame = FRAME.set_axis([7, 9])
    with open_writer(shared_cluster, table) as writer:
        writer.write(frame[:0])
        writer.write(frame)
    assert in_order(shared_cluster, table, "__index_level_0__") == [7, 9]


def test_row_numbers_stay_out_once_their_column_is_dropped(shared_cluster, table):
    with open_writer(shared_cluster, table) as writer:
        writer.write(FRAME[1:])
    shared_cluster.publish(table, "--drop-column=__index_level_0__")
    with open_writer(shared_cluster, table) as writer:
        writer.write(FRAME[1:])
    assert shared_cluster.host.rows(f"FROM {table}") == [[200, 2.5]] * 2


@pytest.mark.parametrize("exists", [False, True])
def test_small_ids_are_kept_once_the_table_has_their_column(shared_cluster, table, exists):
    with open_writer(shared_cluster, table) as writer:
        if exists:
            writer.write(FRAME[:0])
        for ids in ([5, 2**40], [7, 9]):
            writer.write(FRAME.set_axis(ids))
    shared_cluster.publish(table, "--rename-column=__index_level_0__=id")
    with open_writer(shared_cluster, table) as writer:
        writer.write(FRAME.set_axis([0, 1]))
        writer.write(FRAME)
    assert in_order(shared_cluster, table, "id") == [5, 2**40, 7, 9, 0, 1, None, None]


def test_series_bring_their_index_unless_it_is_given(shared_cluster, table):
    prices = pd.Series([1.5, 2.5], pd.Index([7, 9], name="seq"))
    with open_writer(shared_cluster, table) as writer:
        writer.write({"high": prices, "low": prices})
        writer.write({"high": prices, "low": prices, "seq": [1, 2]})
        writer.write({"high": prices, "low": [7, 9]})
        other = prices.rename_axis("other")
        writer.write({"high": other, "low": other, "seq": other.index})
    assert shared_cluster.host.arrow(f"FROM {table}").column_names == ["high", "low", "seq"]
    assert in_order(shared_cluster, table, "seq") == [7, 9, 1, 2, 7, 9, 7, 9]


@pytest.mark.parametrize("name", ["date", "ts"])
def test_an_index_that_is_given_in_another_form_is_stored_once(shared_cluster, table, name):
    close = pd.Series([1.5, 2.5], pd.date_range("2027-01-05", periods=2, name="Date"))
    with open_writer(shared_cluster, table) as writer:
        for form in (close.index.to_numpy(), close.index.to_series(), list(close.index)):
            writer.write({name: form, "close": close})
    assert shared_cluster.host.arrow(f"FROM {table}").column_names == [name, "close"]


@pytest.mark.parametrize("part", ["date", "time", "flag"])
def test_a_column_with_a_part_of_an_index_does_not_stand_for_it(shared_cluster, table, part):
    index = pd.Index([1] if part == "flag" else [pd.Timestamp("2027-01-05 09:30")], name="key")
    with open_writer(shared_cluster, table) as writer:
        writer.write({"part": getattr(index, part, [True]), "price": pd.Series([1.5], index)})
    assert shared_cluster.host.arrow(f"FROM {table}").to_pydict().get("key") == list(index)


def test_any_collection_of_times_keeps_its_nanoseconds(shared_cluster, table):
    times = [pd.Timestamp(1), pd.Timestamp(2)]
    with open_writer(shared_cluster, table) as writer:
        for column in (dict.fromkeys(times).keys(), collections.UserList(times)):
            writer.write({"ts": column})
    assert in_order(shared_cluster, table, "epoch_ns(ts)") == [1, 2, 1, 2]


def test_a_channel_that_keeps_its_columns_may_add_one_beside_anothers(shared_cluster, table):
    with open_writer(shared_cluster, table) as writer:
        writer.write({"x": [0], "s": [{"a": 0}], "theirs": [0]})
    with open_writer(shared_cluster, table) as writer:
        writer.write({"x": [1], "s": [{"a": 1}]})
        writer.write({"x": [2], "s": [{"a": 2}], "own": [2]})
        for renamed in ({"s": [{"a": 3}], "mine": [3]}, {"s": [{"b": 3, "c": 3}], "own": [3]}):
            with pytest.raises(lacuna.BadBatch) as refusal:
                writer.write({"x": [3]} | renamed)
            assert refusal.value.reason == "columns_changed"
    assert in_order(shared_cluster, table, "own") == [None, None, 2]


def test_a_replay_may_start_inside_a_frame_with_an_index(shared_cluster, table):
    frame = FRAME.set_axis(pd.RangeIndex(7, 9, name="seq"))
    for some in (frame[:1], frame):
        assert feed(shared_cluster, table, stream_of(some), "--from-offset=0")[0] == 0
    assert in_order(shared_cluster, table, "seq") == [7, 8]


def test_a_feed_stops_where_the_schemas_index_is_of_another_frame(shared_cluster, table):
    frames = [FRAME.set_axis(pd.RangeIndex(n, n + 2, name="seq")) for n in (1, 7)]
    code, _, errors = feed(shared_cluster, table, stream_of(*frames))
    assert code == 1 and "preserve_index=True" in errors
    whole = [pa.Table.from_pandas(frame, preserve_index=True) for frame in frames]
    assert feed(shared_cluster, table, stream_of(*whole), "--from-offset=0")[0] == 0
    assert in_order(shared_cluster, table, "seq") == [1, 2, 7, 8]


@pytest.mark.parametrize(
    "columns",
    [
        FRAME.to_dict(),
        {"symbol": "AB", "size": [1, 2]},
        {"size": {100, 200}},
        {"size": FRAME[["size"]]},
        {"size": FRAME["size"], "price": FRAME["price"][::-1]},
    ],
)
def test_columns_with_two_readings_are_refused(shared_cluster, table, columns):
    with pytest.raises(lacuna.QueryError, match="give"):
        lacuna.connect(shared_cluster.host.config).sql("FROM mine", tables={"mine": columns})
    with open_writer(shared_cluster, table) as writer:
        with pytest.raises(lacuna.BadBatch, match="give"):
            writer.write(columns)
        writer.write(FRAME.to_dict("list"))
    assert in_order(shared_cluster, table, "size") == [100, 200]


def test_numpys_texts_are_not_cut_at_a_zero(shared_cluster, table):
    packet = np.array([(b"\7\0\0\1", "a\0b")], [("id", "S4"), ("text", "U3")])
    with open_writer(shared_cluster, table) as writer:
        writer.write({"id": packet["id"], "text": packet["text"], "packet": packet})
    row = {"id": b"\7\0\0\1", "text": "a\0b"}
    assert shared_cluster.host.arrow(f"FROM {table}").to_pylist() == [row | {"packet": row}]
