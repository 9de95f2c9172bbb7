"""Quoted text and spans that meet another type keep their value, or fail."""

import pytest

from support.sql import QueryFailed, ask, rows_of

ROW = """(SELECT NULL::INT AS size, NULL::DECIMAL(9, 2) AS px, NULL::DATE AS day,
    NULL::TIMESTAMP AS ts, NULL::INTERVAL AS span, NULL::DURATION AS gap)"""
FORMS = [
    "SELECT coalesce({0}, {1}) FROM t",
    "SELECT CASE WHEN {0} IS NULL THEN {1} ELSE {0} END FROM t",
    "SELECT greatest({0}, {1}) FROM t",
    "SELECT [{0}, {1}][2] FROM t",
    "SELECT x FROM t, (VALUES ({0}), ({1})) v(x) WHERE x IS NOT NULL",
    "SELECT [coalesce(x, {1}) FOR x IN [{0}]][1] FROM t",
    "SELECT lag({0}, 1, {1}) OVER () FROM t",
]


@pytest.mark.parametrize(
    ("column", "fits", "shown", "finer", "message"),
    [
        ("size", "'2.0'", "2", "'1.5'", "has more places"),
        ("px", "'2.250'", "2.25", "'2.254'", "has more places"),
        ("day", "'2027-01-05 00:00'", "2027-01-05", "'2027-01-05 12:00'", "is finer than"),
        ("ts", "'2027-01-05'", "2027-01-05 00:00:00", "'2027-01-05 00:00:00.0000001'", "is finer"),
        ("span", "'1 s'", "00:00:01", "'1.0000001 s'", "has more places"),
        ("gap", "'2 days'", "48:00:00", "'1 month'", "a DURATION is elapsed time"),
        ("gap", "INTERVAL 2 DAY", "48:00:00", "INTERVAL 1 YEAR", "a DURATION is elapsed time"),
        ("gap", "'infinity'", "infinity", "INTERVAL 200000 DAY", "at most 292 years"),
    ],
)
def test_a_value_is_passed_on_whole_or_fails(shared_cluster, column, fits, shown, finer, message):
    for form in FORMS:
        sql = f"WITH t AS {ROW} SELECT #1::VARCHAR FROM ({form})"
        assert rows_of(ask(shared_cluster.host, sql.format(column, fits))) == [[shown]], form
        with pytest.raises(QueryFailed, match=message):
            print(form, ask(shared_cluster.host, sql.format(column, finer)))


@pytest.mark.parametrize(
    ("value", "right"),
    [
        ("d::VARCHAR", "30:00:00.000000001"),
        ("(-d)::VARCHAR", "-30:00:00.000000001"),
        ("d::VARCHAR::DURATION = d", True),
        ("d::INTERVAL::VARCHAR", "1 day 06:00:00"),
        ("(SELECT [day(span), hour(span)] FROM (SELECT d::INTERVAL AS span))", [1, 6]),
        ("date_trunc('day', d)::VARCHAR", "1 day"),
        (
            "[day(date_trunc('day', d)), extract(day FROM d::INTERVAL), hour(d::INTERVAL)]",
            [1, 1, 6],
        ),
        ("date_trunc('day', d::INTERVAL)::VARCHAR", "1 day"),
        ("[day(d), hour(d), extract(day FROM d), date_part(['hour'], d).hour]", [1, 6, 1, 6]),
        ("(start + d)::TIMESTAMPTZ::VARCHAR", "2027-03-14 17:00:00-04"),
        ("(start + d::INTERVAL)::VARCHAR", "2027-03-14 16:00:00-04"),
        ("[d < INTERVAL 1 MONTH, d < '1000 years', d * 24 > INTERVAL 1 MONTH]", [True] * 3),
    ],
)
def test_a_duration_is_elapsed_time(shared_cluster, value, right):
    row = "SELECT DURATION '30:00:00.000000001' AS d, TIMESTAMPTZ '2027-03-13 10:00' AS start"
    got = ask(shared_cluster.host, f"SELECT {value} FROM ({row})", time_zone="America/New_York")
    assert rows_of(got) == [[right]]


def test_quoted_text_keeps_its_time_of_day_in_a_distance_from_a_date(shared_cluster):
    noon = "'2027-01-06 12:00'"
    calls = (
        f"date_diff('hour', d, {noon}), date_diff('day', d, {noon}), date_sub('hour', {noon}, d)"
    )
    sql = f"SELECT {calls} FROM (SELECT DATE '2027-01-05' AS d)"
    assert rows_of(ask(shared_cluster.host, sql)) == [[36, 1, -36]]
