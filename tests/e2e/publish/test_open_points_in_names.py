"""Where the meaning of digits after a point is still guessed."""

import pytest

from support.desk import desk as desk


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="replaced names are not judged")
def test_a_reload_does_not_guess_the_place_of_a_new_file(desk):
    desk.write("lake/d/t-9.27.parquet", x=[0])
    desk.write("lake/e/a.parquet", x=[2])
    desk.publish("./lake")
    desk.write("lake/d/t-9.3.parquet", x=[1])
    done = desk.run("publish @ ./lake --replace d/", check=False)
    assert "place_in_doubt" in done.stderr or desk.column("x") == [0, 1, 2]
