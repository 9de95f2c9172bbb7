"""publishing.md, "Places in the order": digits after a point are a counter or a fraction."""

import re

import pytest

from support.desk import desk as desk


def write(desk, *numbers):
    for x in numbers:
        desk.write(f"lake/t-{x}.parquet", x=[x])


@pytest.mark.parametrize("job", ["publish @", "publish @ --by-values --upsert-by x", "sync @"])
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
        (["9.3"], "9.27", "d/9.3.parquet", ["9.27", "9.3"]),
        (["9.27", "9.3"], "10.1", "d/", ["9.27", "9.3", "10.1"]),
        (["9.27", "open"], "9.3", "d/open.parquet", ["9.27", "9.3", "open"]),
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
    desk.publish("./lake --replace d/")
    desk.write("lake/d/10.1.parquet", x=["d/10.1"])
    desk.publish("./lake --replace d/open.parquet")
    desk.write("lake/d/z.parquet", x=["d/z"])
    desk.publish("./lake --replace d/")
    assert desk.column("x") == ["d/9.27", "d/9.3", "d/10.1", "d/open", "d/z", "e/last"]


def test_a_staged_list_keeps_the_reading(desk):
    write(desk, *(order := ["9.27", "9.3"]))
    assert "place_in_doubt" in desk.run("publish @ ./lake --stage ./list", check=False).stderr
    desk.publish("./lake --stage ./list --after-point fraction")
    desk.run("commit ./list")
    assert desk.column("x") == order


@pytest.mark.parametrize("order", [["9.3", "9.27"], ["9.27", "9.3"]])
def test_files_that_come_one_at_a_time_are_in_no_doubt_and_nor_is_their_export(desk, order):
    for x in order:
        write(desk, x)
        desk.publish("./lake")
    desk.run("export @ ./out")
    desk.publish("./out --replace-all")
    assert desk.column("x") == order


@pytest.mark.parametrize(
    "order", [["9.5", "9.15", "9.25"], ["1.0", "1.64", "1.128"], ["2000.25", "2000.5", "2000.75"]]
)
def test_equal_steps_show_the_reading(desk, order):
    write(desk, *order)
    desk.publish("./lake")
    assert desk.column("x") == order
