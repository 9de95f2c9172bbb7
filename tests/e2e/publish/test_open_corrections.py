"""Known bugs of corrections. Each test asks for what should happen."""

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
