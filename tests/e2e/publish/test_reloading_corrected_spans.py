"""A span that is loaded again goes where its rows stood, and not where a correction was stored."""

from datetime import datetime

import pytest

from support.desk import desk as desk

UPKEEP = pytest.mark.parametrize("upkeep", ["log @", "erase @", "compact @"])


def write(desk, name, ids, px=0):
    """An id's digits are its day and its hour."""
    times = [datetime(2026, 1, i // 10, i % 10) for i in ids]
    return desk.write(name, id=ids, px=[px] * len(ids), ts=times)


def day(number):
    return [10 * number + hour for hour in (1, 2, 3)]


WEEK = [i for number in range(1, 6) for i in day(number)]


def correct(desk, fixed, upkeep="log @", name="fix.parquet"):
    for number in range(1, 6):
        write(desk, f"lake/d{number}/p.parquet", day(number))
    desk.publish("./lake")
    write(desk, f"fixes/{name}", fixed, 1)
    desk.publish("./fixes --upsert-by id")
    desk.run(upkeep)


def reload(desk, days, flags):
    for number, ids in days.items():
        write(desk, f"again/{number}.parquet", ids, 2)
    desk.publish(f"./again {flags} --split-compacted")
    return [i for number in range(1, 6) for i in days.get(number, day(number))]


@UPKEEP
@pytest.mark.parametrize("fixed", [[21], [23], [12, 22], day(2)])
@pytest.mark.parametrize("ids", [day(2), [20, *day(2)], [21, 23, 24]])
def test_a_day_goes_in_the_place_of_its_deleted_rows(desk, upkeep, fixed, ids):
    correct(desk, fixed, upkeep)
    rows = reload(desk, {2: ids}, "--delete-where day(ts)=2")
    assert desk.column("id") == rows


@UPKEEP
@pytest.mark.parametrize("fixed", [[21], [20, 22], day(2)])
def test_so_it_does_in_that_of_its_removed_files(desk, upkeep, fixed):
    correct(desk, fixed, upkeep, "d2/fix.parquet")
    rows = reload(desk, {2: [20, *day(2)]}, "--remove d2/")
    assert desk.column("id") == rows


@UPKEEP
@pytest.mark.parametrize("fixed", [[21, 42], day(2), day(3), day(2) + day(4)])
def test_several_days_keep_their_order(desk, upkeep, fixed):
    correct(desk, fixed, upkeep)
    days = {number: [10 * number, *day(number)] for number in (2, 3, 4)}
    rows = reload(desk, days, "--delete-where 'day(ts) IN (2, 3, 4)'")
    assert desk.column("id") == rows


@UPKEEP
@pytest.mark.parametrize("fixed", [[22], day(2), day(2) + day(4)])
def test_so_do_days_with_another_between_them(desk, upkeep, fixed):
    correct(desk, fixed, upkeep)
    rows = reload(desk, {2: day(2), 4: day(4)}, "--delete-where 'day(ts) IN (2, 4)'")
    assert desk.column("id") == rows


@pytest.mark.parametrize("days", [[2], [2, 4]])
def test_so_do_days_that_were_corrected_twice(desk, days):
    correct(desk, [22, 32, 42])
    ids = [i for number in days for i in day(number)]
    desk.publish(f"{write(desk, 'next.parquet', ids, 3)} --upsert-by id")
    reload(desk, {number: day(number) for number in days}, f"--delete-where 'day(ts) IN {days}'")
    assert desk.column("id") == WEEK


def test_a_span_that_follows_the_file_that_it_cuts_keeps_its_corrected_row(desk):
    desk.publish(write(desk, "all.parquet", day(1) + day(2) + day(3)))
    desk.publish(f"{write(desk, 'fix.parquet', [23], 1)} --upsert-by id")
    reload(desk, {2: day(2)}, "--delete-where day(ts)=2")
    assert desk.column("id") == day(1) + day(3) + day(2)


def test_a_correction_that_replaces_another_beside_a_window_goes_by_its_keys(desk):
    correct(desk, [12, 22, 42])
    new = write(desk, "next.parquet", [22, 42], 2)
    desk.publish(f"{new} --remove fix.parquet --remove d1/")
    assert desk.column("id") == [i for number in range(2, 6) for i in day(number)]


@pytest.mark.parametrize("number", [1, 3])
@pytest.mark.parametrize("scope", ["d{}/", "d{}/p.parquet"])
def test_a_wholly_corrected_day_keeps_its_place_through_a_resort(desk, number, scope):
    correct(desk, day(number), "compact @ --sort-by ts")
    for late, flags in ((4, "--remove fix.parquet"), (5, "")):
        write(desk, f"again/d{number}/p.parquet", [*day(number), 10 * number + late], late)
        desk.publish(f"./again --replace {scope.format(number)} {flags} --split-compacted")
        assert desk.column("id") == sorted([*WEEK, 10 * number + late])


@UPKEEP
@pytest.mark.parametrize(
    ("name", "ids", "flags"),
    [
        ("d4/p", day(4), "--replace d4/"),
        ("late", [20], "--before d2/p.parquet"),
        ("late", [30], "--before d3/p.parquet"),
        ("other", [*day(2), 24], "--replace d2/p.parquet"),
        ("other", day(2), "--replace d2/p.parquet --based-on {}"),
    ],
)
def test_a_day_that_came_back_in_its_corrections_place_stays_there(desk, upkeep, name, ids, flags):
    correct(desk, day(2), name="d2/fix.parquet")
    write(desk, "lake/d2/p.parquet", day(2), 2)
    desk.publish("./lake --replace d2/")
    desk.run(upkeep)
    write(desk, f"next/{name}.parquet", ids, 3)
    desk.publish(f"./next {flags.format(desk.token())} --split-compacted")
    assert desk.column("id") == sorted({*WEEK, *ids})


def test_it_is_rewritten_around_a_later_correction(desk):
    correct(desk, day(2))
    write(desk, "again/d2/p.parquet", day(2), 2)
    desk.publish("./again --replace d2/ --remove fix.parquet")
    desk.publish(f"{write(desk, 'next.parquet', [22], 3)} --upsert-by id")
    desk.publish(f"{write(desk, 's.parquet', [21, 23], 4)} --replace d2/ --based-on 4")
    assert desk.column("id") == WEEK


def test_an_upsert_of_late_rows_does_not_draw_its_day_to_the_end(desk):
    correct(desk, day(2), name="d2/fix.parquet")
    write(desk, "fixes/d2/late.parquet", [24], 1)
    desk.publish("./fixes --upsert-by id")
    write(desk, "lake/d2/p.parquet", [*day(2), 24], 2)
    desk.publish("./lake --replace d2/")
    assert desk.column("id") == sorted([*WEEK, 24])


@pytest.mark.parametrize("days", [[6], [1, 6]])
def test_a_new_day_does_not_take_the_place_of_a_corrected_one(desk, days):
    correct(desk, day(1))
    reload(desk, {number: day(number) for number in days}, "--delete-where day(ts)=1")
    assert desk.column("id") == WEEK[0 if 1 in days else 3 :] + day(6)


@pytest.mark.parametrize(("fixed", "flags"), [([21], "--remove s.parquet"), (day(2), "")])
def test_a_day_goes_where_its_rewrite_stood_though_its_folder_has_a_correction(desk, fixed, flags):
    correct(desk, [11])
    desk.publish(f"{write(desk, 's.parquet', day(2), 2)} --replace d2/ --based-on 2")
    write(desk, "fixes/d2/fix.parquet", fixed, 3)
    desk.publish("./fixes --upsert-by id")
    write(desk, "again/d2/p.parquet", [*day(2), 24], 4)
    desk.publish(f"./again --replace d2/ {flags}")
    assert desk.column("id") == sorted([*WEEK, 24])


def test_wholly_corrected_days_stay_in_place_when_a_resorted_file_is_cut(desk):
    correct(desk, day(2), "compact @ --sort-by ts")
    desk.publish(f"{write(desk, 'next.parquet', day(3), 2)} --upsert-by id")
    desk.run("compact @ --sort-by ts")
    desk.publish(f"{write(desk, 'late.parquet', [40])} --before d4/p.parquet --split-compacted")
    assert desk.column("id") == sorted([*WEEK, 40])


def test_they_stay_behind_the_new_rows_of_the_day_before(desk):
    correct(desk, day(2), "compact @ --sort-by ts")
    write(desk, "again/d1/p.parquet", [*day(1), 14], 2)
    desk.publish("./again --replace d1/ --split-compacted")
    assert desk.column("id") == sorted([*WEEK, 14])


def test_they_stay_between_two_days_that_are_cut_from_one_file(desk):
    correct(desk, day(3), "compact @")
    for number in (2, 4):
        write(desk, f"lake/d{number}/p.parquet", day(number), 2)
    desk.publish("./lake --replace d2/ --replace d4/ --split-compacted")
    assert desk.column("id") == WEEK


def test_a_day_can_be_loaded_by_removals_again_and_again(desk):
    correct(desk, day(2))
    for turn, flags in enumerate(["--remove fix.parquet", "--remove 0.parquet"]):
        desk.publish(f"{write(desk, f'{turn}.parquet', day(2), 2 + turn)} {flags}")
        assert desk.column("id") == WEEK


def test_a_reload_does_not_go_before_another_day_that_a_resort_made_its_guest(desk):
    def put(folder, number, ids, flags=""):
        write(desk, f"{folder}/day={number}/{folder}.parquet", ids)
        desk.publish(f"./{folder} {flags} --split-compacted")

    for number in (1, 2, 3):
        put(f"first{number}", number, day(number))
    put("f", 3, day(3)[::-1], "--upsert-by id")
    put("g", 2, day(2)[::-1], "--upsert-by id")
    desk.run("compact @ --sort-by id")
    put("again", 3, [*day(3), 34], "--replace day=3/")
    assert desk.column("id") == [*WEEK[:9], 34]


def test_a_window_drops_a_reloaded_day_and_adds_the_next_at_the_end(desk):
    correct(desk, day(1))
    for number in (1, 6):
        desk.publish(f"{write(desk, f'{number}.parquet', day(number), 2)} --delete-where day(ts)=1")
    assert desk.column("id") == WEEK[3:] + day(6)


def test_a_reloaded_day_is_loaded_again_under_its_name_with_the_next(desk):
    correct(desk, day(2))
    desk.publish(f"{write(desk, '2.parquet', day(2), 3)} --delete-where day(ts)=2")
    reload(desk, {2: day(2), 3: day(3)}, "--delete-where 'day(ts) IN (2, 3)'")
    assert desk.column("id") == WEEK


@pytest.mark.parametrize("given", ["./2.parquet ./3.parquet", "./3.parquet ./2.parquet"])
def test_wholly_corrected_days_do_not_take_the_order_of_their_corrections(desk, given):
    correct(desk, day(3))
    desk.publish(f"{write(desk, 'next.parquet', day(2), 1)} --upsert-by id")
    for number in (2, 3):
        write(desk, f"{number}.parquet", day(number), 2)
    desk.publish(f"{given} --delete-where 'day(ts) IN (2, 3)'")
    assert desk.column("id") == WEEK


def test_a_window_removes_a_reloaded_day_after_a_resort(desk):
    correct(desk, day(1))
    write(desk, "again/d1/p.parquet", day(1), 2)
    desk.publish("./again --delete-where day(ts)=1")
    desk.run("compact @ --sort-by ts")
    desk.publish(f"{write(desk, '6.parquet', day(6))} --remove d1/ --split-compacted")
    assert desk.column("id") == WEEK[3:] + day(6)


@pytest.mark.parametrize(
    ("upkeep", "fixed"),
    [
        ("log @", [21, 22, 41]),
        ("compact @", [13, 21]),
        ("compact @", day(2)),
        ("compact @ --sort-by id", [21]),
    ],
)
@pytest.mark.parametrize("name", ["p", "q"])
def test_a_file_of_late_rows_follows_the_rest_of_its_day(desk, upkeep, fixed, name):
    correct(desk, fixed, upkeep)
    write(desk, f"again/d2/{name}.parquet", day(2), 2)
    write(desk, "again/d2/r.parquet", [28], 2)
    desk.publish("./again --delete-where day(ts)=2 --split-compacted")
    assert desk.column("id") == sorted([*WEEK, 28])


def test_it_follows_the_last_file_of_a_span(desk):
    correct(desk, [51])
    rows = reload(desk, {1: day(1), 2: day(2), 3: [28]}, "--delete-where day(ts)<3")
    assert desk.column("id") == sorted([*rows, *day(3)])


def test_it_follows_no_file_of_another_span(desk):
    correct(desk, [51], "compact @")
    write(desk, "again/d1/p.parquet", day(1), 2)
    write(desk, "again/d5/r.parquet", [53], 2)
    desk.publish("./again --delete-where 'id < 20 OR id = 53' --split-compacted")
    assert desk.column("id") == WEEK


def test_a_late_file_of_a_reloaded_span_follows_the_one_before_it(desk):
    def write(folder, files):
        for name, hours in files.items():
            times = [datetime(2026, 1, 1, i) for i in hours]
            desk.write(f"{folder}/{name}.parquet", ts=times, load=[folder] * len(hours))

    write("lake", {"a": [1, 2], "b": [3, 4], "c": [20]})
    desk.publish("./lake")
    write("again", {"x": [1, 2], "y": [3, 4], "z": [6]})
    desk.publish("./again --delete-where hour(ts)<10")
    assert desk.column("hour(ts)") == [1, 2, 3, 4, 6, 20]


def test_a_late_file_follows_the_rest_of_its_corrected_and_sorted_day(desk):
    def write(name, ids):
        times = [datetime(2026, 1, id // 10, 0, id % 10) for id in ids]
        return desk.write(name, id=ids, ts=times, px=[len(name)] * len(ids))

    for day in (1, 2, 3):
        write(f"lake/d{day}/p0.parquet", [10 * day, 10 * day + 1, 10 * day + 2])
    desk.publish("./lake")
    desk.publish(f"{write('fix.parquet', [10])} --upsert-by id")
    desk.run("compact @ --sort-by id")
    write("again/d1/p0.parquet", [10, 11, 12])
    write("again/d1/p1.parquet", [18])
    desk.publish("./again --delete-where 'id >= 10 AND id < 20'")
    assert desk.column("id") == [10, 11, 12, 18, 20, 21, 22, 30, 31, 32]
