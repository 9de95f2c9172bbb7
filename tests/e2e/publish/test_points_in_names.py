"""publishing.md, "Places in the order": digits after a point are a counter or a fraction."""

import re

import pytest

from support.desk import desk as desk


def write(desk, *numbers):
    for x in numbers:
        desk.write(f"lake/t-{x}.parquet", x=[x])


@pytest.mark.parametrize(
    "job", ["publish @", "publish @ --by-values --upsert-by x --append", "sync @"]
)
@pytest.mark.parametrize(("way", "order"), [(0, ["9.3", "9.27"]), (1, ["9.27", "9.3"])])
def test_two_readings_are_offered(desk, job, way, order):
    write(desk, "8.1")
    desk.run(f"{job} ./lake")
    write(desk, *order)
    for flag in ("--dry-run", ""):
        done = desk.run(f"{job} ./lake {flag}", check=False)
        assert done.returncode == 1 and "place_in_doubt" in done.stderr
    desk.run(f"{job} ./lake {re.findall('`(--after-point .*?)`', done.stderr)[way]}")
    write(desk, "10.1")
    desk.run(f"{job} ./lake")
    assert desk.column("x") == ["8.1", *order, "10.1"]


@pytest.mark.parametrize("time", ["193045", "193005", "19304512"])
def test_a_time_of_day_is_no_date(desk, time):
    write(desk, f"{time}.25", f"{time}.5")
    assert "place_in_doubt" in desk.run("publish @ ./lake", check=False).stderr


def lake_with_a_later_folder(desk, *names):
    for name in (*names, "e/last"):
        desk.write(f"lake/{name}.parquet", x=[name])
        desk.publish("./lake")


@pytest.mark.parametrize(
    ("old", "new", "scope", "as_fractions"),
    [
        (["9.27"], "9.3", "d/", ["9.27", "9.3"]),
        (["9.27", "9.3"], "10.1", "d/", ["9.27", "9.3", "10.1"]),
    ],
)
def test_a_reload_does_not_guess_the_place_of_a_new_file(desk, old, new, scope, as_fractions):
    lake_with_a_later_folder(desk, *(f"d/{name}" for name in old))
    desk.write(f"lake/d/{new}.parquet", x=[f"d/{new}"])
    desk.refused(f"publish @ ./lake --replace {scope}", "place_in_doubt")
    desk.publish(f"./lake --replace {scope} --after-point fraction")
    assert desk.column("x") == [*(f"d/{name}" for name in as_fractions), "e/last"]


def test_a_reload_goes_on_if_no_place_is_in_doubt(desk):
    lake_with_a_later_folder(desk, "d/9.27", "d/9.3", "d/open")
    desk.write("lake/d/open.parquet", x=["again"])
    desk.publish("./lake --replace d/open.parquet")
    assert desk.column("x") == ["d/9.27", "d/9.3", "again", "e/last"]


@pytest.mark.parametrize(
    ("reading", "order"),
    [
        ("counter", ["9.5", "9.15", "9.25"]),
        ("counter", ["1.0", "1.64", "1.128"]),
        ("fraction", ["2000.25", "2000.5", "2000.75"]),
        ("fraction", ["9.10", "9.5"]),
    ],
)
def test_neither_equal_steps_nor_a_zero_stand_for_the_users_word(desk, reading, order):
    write(desk, *order)
    assert "place_in_doubt" in desk.run("publish @ ./lake", check=False).stderr
    desk.publish(f"./lake --after-point {reading}")
    assert desk.column("x") == order
