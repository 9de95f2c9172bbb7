"""Where the meaning of digits after a point is still guessed."""

import pytest

from support.desk import desk as desk


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="counters have the very same names")
def test_a_fraction_with_a_trailing_zero_is_not_taken_for_a_counter(desk):
    for x in ("9.10", "9.5"):
        desk.write(f"lake/t-{x}.parquet", x=[x])
    done = desk.run("publish @ ./lake", check=False)
    assert "place_in_doubt" in done.stderr or desk.column("x") == ["9.10", "9.5"]
