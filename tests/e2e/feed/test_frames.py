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


INDEXES = [
    pd.date_range("2027-01-05", periods=2, tz="UTC"),
    pd.Index(["AAPL", "MSFT"]),
    pd.Index([0.5, 1.5]),
    pd.Index([0, 1]),
    pd.Index([7, 9]),
    pd.Index([7, 9], "int32"),
    pd.Index([7, 9], "uint64"),
    pd.MultiIndex.from_tuples([(7, "x"), (9, "y")]),
    pd.Index([1_800_000_000_000, 1_800_000_000_001]),
    pd.MultiIndex.from_tuples([("A", "x"), ("B", "y")], names=["symbol", None]),
    pd.RangeIndex(15, 21, 3),
]


def named(frame):
    return frame.rename_axis([name or f"key{at}" for at, name in enumerate(frame.index.names)])


@pytest.mark.parametrize("index", INDEXES)
def test_every_way_in_keeps_an_index_with_a_name(shared_cluster, table, tmp_path, index):
    frame = named(FRAME.set_axis(index))
    frame.to_parquet(tmp_path / "a.parquet")
    shared_cluster.publish(table, tmp_path / "a.parquet")
    published = shared_cluster.host.arrow(f"FROM {table}").to_pylist()
    assert len(published[0]) == 2 + index.nlevels
    converted = pa.Table.from_pandas(frame, preserve_index=True)
    assert feed(shared_cluster, table, stream_of(converted))[0] == 0
    with open_writer(shared_cluster, table) as writer:
        writer.write(frame)
        writer.write(converted)
    assert shared_cluster.host.arrow(f"FROM {table}").to_pylist() == published * 4


@pytest.mark.parametrize("form", [pd.DataFrame, dict])
@pytest.mark.parametrize("index", INDEXES)
def test_an_index_without_a_name_is_refused(shared_cluster, table, index, form):
    frame = FRAME.set_axis(index)
    with open_writer(shared_cluster, table) as writer:
        for offset, mended in enumerate([frame.reset_index(drop=True), named(frame)]):
            with pytest.raises(lacuna.BadBatch, match=r"rename_axis.*reset_index\(drop=True\)"):
                writer.write(form(frame), offset)
            writer.write(form(mended), offset)
    keys = named(frame).index.to_frame(index=False).to_dict("list")
    stored = shared_cluster.host.arrow(f"FROM {table}").drop_columns(list(FRAME)).to_pydict()
    assert stored == {name: [None, None, *values] for name, values in keys.items()}


def test_an_index_that_holds_nothing_is_left_out(shared_cluster, table):
    prices = FRAME["price"].set_axis([7, 9])
    with open_writer(shared_cluster, table) as writer:
        writer.write(FRAME.iloc[[]])
        writer.write(FRAME)
        writer.write(pa.table(FRAME).sort_by([("size", "descending")]))
        writer.write({"size": [7, 9], "price": prices})
        writer.write({"size": prices.index, "price": prices})
    assert shared_cluster.host.arrow(f"FROM {table}").column_names == list(FRAME)
    assert in_order(shared_cluster, table, "size") == [100, 200, 200, 100, 7, 9, 7, 9]


def test_a_column_that_an_unnamed_index_once_made_is_filled_by_its_name(
    shared_cluster, table, tmp_path
):
    FRAME.set_axis(["a", "b"]).to_parquet(tmp_path / "a.parquet")
    shared_cluster.publish(table, tmp_path / "a.parquet")
    with open_writer(shared_cluster, table) as writer:
        writer.write(FRAME.set_axis(["c", "d"]).rename_axis("__index_level_0__"))
    assert in_order(shared_cluster, table, "__index_level_0__") == list("abcd")


@pytest.mark.parametrize("name", ["id", None])
def test_an_index_that_arrow_has_only_in_its_metadata_is_refused(shared_cluster, table, name):
    frame = pd.DataFrame({"x": [3, 1, 2]}, pd.RangeIndex(7, 10, name=name))
    mispaired = pa.Table.from_pandas(frame).sort_by("x")
    code, tokens, errors = feed(shared_cluster, table, stream_of(mispaired))
    assert (code, tokens) == (1, []) and "preserve_index=True" in errors
    with open_writer(shared_cluster, table) as writer:
        with pytest.raises(lacuna.BadBatch, match="preserve_index=True"):
            writer.write(mispaired)
        for keeps in (True, False):
            writer.write(pa.Table.from_pandas(frame, preserve_index=keeps).sort_by("x"))
    rows = shared_cluster.host.rows(f"FROM {table}")
    assert rows == [[1, 8], [2, 9], [3, 7], [1, None], [2, None], [3, None]]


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


@pytest.mark.parametrize("ids", [[1, 2, 3], [9, 8, 7], [8, 9, 10], [7, None, 9], list("abc")])
def test_an_arrow_tables_index_may_not_differ_from_its_namesake(shared_cluster, table, ids):
    frame = pd.DataFrame({"id": pd.array(ids)}, pd.RangeIndex(7, 10, name="id"))
    with open_writer(shared_cluster, table) as writer:
        with pytest.raises(lacuna.BadBatch, match="both named"):
            writer.write(pa.Table.from_pandas(frame))
        writer.write(pa.Table.from_pandas(frame, preserve_index=False))
    assert in_order(shared_cluster, table, "id") == ids


@pytest.mark.parametrize("ids", [range(7, 10), range(9, 0, -3)])
def test_an_arrow_tables_index_may_repeat_a_column(shared_cluster, table, ids):
    rows = pa.Table.from_pandas(pd.DataFrame({"id": list(ids)}, pd.Index(ids, name="id")))
    assert rows.schema.pandas_metadata["index_columns"][0]["kind"] == "range"
    assert feed(shared_cluster, table, stream_of(*rows.to_batches(max_chunksize=2)))[0] == 0
    assert in_order(shared_cluster, table, "id") == list(ids)


def test_a_replay_may_start_inside_a_frame_with_an_index(shared_cluster, table):
    frame = FRAME.set_axis(pd.RangeIndex(7, 9, name="seq"))
    for some in (frame[:1], frame):
        converted = pa.Table.from_pandas(some, preserve_index=True)
        assert feed(shared_cluster, table, stream_of(converted), "--from-offset=0")[0] == 0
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
