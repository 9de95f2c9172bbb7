"""Known bugs of corrections. Each test asks for what should happen."""

import pandas as pd
import pyarrow as pa
import pytest

from support.delta_log import Log, field
from support.desk import desk as desk


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an upserted row goes last")
def test_a_correction_does_not_change_which_tied_quote_is_taken(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2], ts=[5, 5], px=[1, 2]))
    desk.publish(f"{desk.write('fix.parquet', id=[1], ts=[5], px=[10])} --upsert-by id")
    assert desk.rows("SELECT px FROM (SELECT 5 AS ts) ASOF JOIN @ USING (ts)") == [(2,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing links the two files")
def test_a_copy_by_exports_doubles_no_row_of_a_file_that_a_delta_deletion_rewrote(desk):
    log, gone = Log(desk.folder / "delta", field("x")), []
    for name, rows in (("a", [1, 2]), ("b", [2])):
        log.commit(*gone, log.add(f"{name}.parquet", {"x": rows}))
        gone = [{"remove": {"path": f"{name}.parquet", "dataChange": True}}]
        desk.run(f"sync {desk.table}_source ./delta")
        desk.run(f"export {desk.table}_source ./{name}")
        desk.run(f"publish @ ./{name}", check=False)
    assert desk.column("x").count(2) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its successor has no upsert's note")
def test_a_correction_that_was_replaced_still_stands_for_its_rows(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2], px=[0, 0]))
    desk.publish(f"{desk.write('fix.parquet', id=[1], px=[1])} --upsert-by id")
    desk.publish(f"{desk.write('fix.parquet', id=[1], px=[2])} --replace fix.parquet")
    desk.run("publish @ ./a.parquet --replace a.parquet", check=False)
    assert sorted(desk.column("id")) == [1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for row numbers")
def test_an_unnamed_index_of_times_is_a_key(desk):
    frame = pd.DataFrame({"symbol": ["A", "A"]}, pd.to_datetime(["2027-01-05", "2027-01-07"]))
    frame.to_parquet(desk.folder / "a.parquet")
    frame[:1].to_parquet(desk.folder / "keys.parquet")
    desk.publish("./a.parquet")
    desk.publish("--delete-keys ./keys.parquet")
    assert desk.column("symbol") == ["A"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is refused as bad_key")
def test_a_float_key_matches_its_row_after_the_column_has_widened(desk):
    strike = pa.array([100.1], pa.float32())
    desk.publish(desk.write("a.parquet", strike=strike, bid=[1]))
    desk.publish(desk.write("b.parquet", strike=[200.1], bid=[2]))
    desk.write("fix.parquet", strike=strike, bid=[3])
    desk.run("publish @ ./fix.parquet --upsert-by strike", check=False)
    assert sorted(desk.column("bid")) == [2, 3]
