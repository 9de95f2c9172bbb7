"""A copy by exports of a table that gets `--replace-all` under new names."""

import datetime as dt

import pytest

from support.desk import desk as desk


def load(desk, name, **columns):
    file = desk.write(f"{name}.parquet", **columns)
    desk.run(f"publish {desk.table}_source {file} --replace-all")
    desk.run(f"export {desk.table}_source ./{name}")
    return f"publish @ ./{name}"


@pytest.mark.parametrize("key", [int, lambda day: dt.date(2027, 1, day)], ids=["integer", "date"])
@pytest.mark.parametrize("loads", ["b", "bc"])
def test_rows_that_were_loaded_again_are_not_doubled(desk, key, loads):
    desk.run(load(desk, "a", key=[key(1)], x=[1]))
    for last, name in enumerate(loads, 2):
        rows = list(range(1, last + 1))
        copy = load(desk, name, key=list(map(key, rows)), x=rows)
    desk.refused(copy, "with --replace-all")
    desk.run(f"{copy} --replace-all")
    assert desk.column("x") == rows


@pytest.mark.parametrize("kind", [dt.date, dt.datetime])
@pytest.mark.parametrize("days", [range(2, 7), range(3, 8), range(2, 4), range(5, 6)], ids=str)
def test_a_window_or_a_part_that_was_loaded_again_is_not_doubled(desk, kind, days):
    def columns(days):
        return {"day": [kind(2027, 1, day) for day in days], "x": days}

    desk.run(load(desk, "a", **columns(range(1, 6))))
    desk.refused(copy := load(desk, "b", **columns(days)), "with --replace-all")
    desk.run(f"{copy} --replace-all")
    assert desk.column("x") == list(days)


def test_an_archive_takes_a_day_that_reaches_back_into_the_last(desk):
    for day in (2, 3, 4):
        times = [dt.datetime(2027, 1, day - 1, 6), dt.datetime(2027, 1, day, 23)]
        desk.run(load(desk, f"d{day}", ts=times, x=[0, 9]))
    assert desk.column("x") == [0, 9] * 3


def test_an_archive_takes_each_days_load_though_it_has_late_rows(desk):
    for day in (1, 2, 3):
        days = [dt.date(2027, 1, day), dt.date(2027, 1, day + 1)]
        desk.run(load(desk, f"d{day}", day=days, x=[0, 9]))
    assert desk.column("x") == [0, 9] * 3


def test_the_old_names_are_free_in_the_source(desk):
    desk.publish(desk.write("a.parquet", x=[1]))
    desk.publish(f"{desk.write('b.parquet', x=[1, 2])} --replace-all")
    desk.publish(f"{desk.write('a.parquet', x=[3])} --replace a.parquet")
    assert desk.column("x") == [1, 2, 3]


def test_a_load_need_not_span_the_rows_that_were_marked(desk):
    desk.run(load(desk, "a", x=list(range(100))))
    desk.run(f"publish {desk.table}_source --delete-where x=0 --mark")
    desk.refused(load(desk, "b", x=list(range(1, 101))), "with --replace-all")
