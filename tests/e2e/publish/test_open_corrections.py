"""Known bugs of corrections. Each test asks for what should happen."""

import pytest

from support.desk import desk as desk


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an upserted row goes last")
def test_a_correction_does_not_change_which_tied_quote_is_taken(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2], ts=[5, 5], px=[1, 2]))
    desk.publish(f"{desk.write('fix.parquet', id=[1], ts=[5], px=[10])} --upsert-by id")
    assert desk.rows("SELECT px FROM (SELECT 5 AS ts) ASOF JOIN @ USING (ts)") == [(2,)]
