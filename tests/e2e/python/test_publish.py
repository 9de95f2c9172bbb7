"""`lacuna.publish` saves a frame or files in one call."""

import functools

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import lacuna
from harness.program import LACUNA
from support.desk import desk as desk


@pytest.fixture
def publish(desk, monkeypatch):
    monkeypatch.setenv("LACUNA_BIN", str(LACUNA))
    return functools.partial(lacuna.publish, desk.table, config=desk.cluster.publisher_config)


@pytest.mark.parametrize("kind", [dict, pa.table, pd.DataFrame, pl.DataFrame])
def test_a_frame_is_appended_corrected_and_replaced(desk, publish, kind):
    publish(kind({"id": [1, 2], "sym": ["a", "b"]}))
    assert publish(kind({"id": [3], "sym": ["c"]})) == desk.token()
    for sym in ("x", "y", "x"):
        publish(kind({"id": [2], "sym": [sym]}), upsert_by=["id"])
        assert desk.rows() == [(1, "a"), (2, sym), (3, "c")]
    for sym in ("d", "e", "d", "d"):
        publish(kind({"id": [0], "sym": [sym]}), replace_where="id < 3")
        assert desk.rows() == [(0, sym), (3, "c")]


def test_the_same_frame_goes_in_once_unless_it_is_asked_for_again(desk, publish):
    frame = {"x": [1]}
    assert publish(frame) == publish(frame)
    with pytest.raises(lacuna.QueryError) as refusal:
        publish(frame, id="tuesday")
    assert refusal.value.reason == "rows_in_doubt"
    for _ in range(2):
        publish(frame, id="tuesday", allow_duplicates=True)
    assert desk.rows() == [(1,), (1,)]
    publish(frame, allow_duplicates=True)
    assert desk.rows() == [(1,)] * 3


def test_an_id_is_applied_once(desk, publish):
    token = publish({"x": [1]}, id="first")
    publish({"x": [2]}, replace_where="true")
    assert publish({"x": [1]}, id="first") == token
    with pytest.raises(lacuna.QueryError, match="different command"):
        publish({"x": [3]}, id="first")
    assert desk.rows() == [(2,)]


def test_paths_keep_their_names_and_their_table_its_mode(desk, publish):
    desk.write("lake/a.parquet", x=[1])
    publish(desk.folder / "lake")
    publish([str(desk.write("b.parquet", x=[2]))], append=True)
    assert desk.rows("SELECT _file FROM @") == [("a.parquet",), ("b.parquet",)]
    publish({"x": [3]})
    with pytest.raises(lacuna.QueryError, match="`by_values=True`"):
        publish({"x": [2]}, upsert_by="x")
    publish({"x": [4]}, replace_where="x > 1", by_values=True)
    assert desk.rows() == [(1,), (4,)]


def test_a_result_and_categories_keep_their_values(desk, publish):
    publish(pl.DataFrame({"sym": pl.Series(["a", "b"], dtype=pl.Categorical), "n": [1, 2]}))
    host = lacuna.connect(desk.cluster.host.config)
    publish(host.sql(f"SELECT sym, n + 2 AS n FROM {desk.table}"))
    assert desk.rows() == [("a", 1), ("b", 2), ("a", 3), ("b", 4)]


def test_an_index_is_stored_or_refused(desk, publish):
    frame = pd.DataFrame({"x": [5, 6]}, index=pd.RangeIndex(10, 12, name="id"))
    for bad in (frame.rename_axis(None), pa.Table.from_pandas(frame), [], 7):
        with pytest.raises(ValueError, match=r"index|cannot send|empty"):
            publish(bad)
    publish(frame)
    assert desk.rows("SELECT id, x FROM @") == [(10, 5), (11, 6)]


def test_a_refusal_of_a_frame_names_no_file_that_is_gone(desk, publish):
    publish({"day": [1, 2, 3], "sym": ["a", "b`", "c"]})
    fix = {"day": [2], "sym": ["b`"]}
    with pytest.raises(lacuna.QueryError, match="call again with `append=True`") as refusal:
        publish(fix, replace_where="sym = 'b`'")
    assert "/frame-" not in str(refusal.value) and "--base" not in str(refusal.value)
    assert " FILE " in str(refusal.value)
    publish(fix, replace_where="sym = 'b`'", append=True)
    assert desk.rows("SELECT day FROM @") == [(1,), (3,), (2,)]


@pytest.mark.parametrize("bad", [{"id": ""}, {"id": 7}, {"replace_where": ""}, {"upsert_by": []}])
def test_an_argument_that_is_empty_or_no_text_is_refused(desk, publish, bad):
    publish({"x": [1]})
    with pytest.raises(ValueError, match=next(iter(bad))):
        publish({"x": [2]}, append=True, **bad)
    assert desk.rows() == [(1,)]
