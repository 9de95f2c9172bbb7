"""No offset is dropped, and the query's zone applies everywhere."""

from datetime import datetime

import pyarrow as pa
import pytest

from support.sql import QueryFailed, ask, publish_rows, rows_of

NEW_YORK = {"time_zone": "America/New_York"}
HOURS = [datetime(2026, 1, 5, hour) for hour in (3, 10, 12, 15)]


@pytest.fixture(scope="module")
def ids(shared_cluster, tmp_path_factory):
    columns = {
        f"{kind}_{unit}": pa.array(HOURS, pa.timestamp(unit, zone))
        for kind, zone in [("zoned", "UTC"), ("plain", None)]
        for unit in ("ns", "us")
    }
    rows = pa.table({"id": range(4), **columns})
    publish_rows(shared_cluster, tmp_path_factory.mktemp("z"), "hours", rows, row_group_size=1)

    def ids(where, **options):
        sql = f"SELECT id FROM hours WHERE {where} ORDER BY id"
        return ask(shared_cluster.host, sql, **options)["id"].to_pylist()

    return ids


@pytest.mark.parametrize("column", ["plain_ns", "plain_us", "plain_us::TIMESTAMP_MS"])
def test_an_offset_is_kept_against_a_column_without_a_zone(ids, column):
    for text in [
        "2026-01-05 07:00:00-05",
        "2026-01-05T12:00:00Z",
        "2026-01-05 21:00:00 Asia/Tokyo",
    ]:
        for constant in [f"'{text}'", f"TIMESTAMP '{text}'", f"TIMESTAMPTZ '{text}'", "?"]:
            params = [text] if constant == "?" else []
            assert ids(f"{column} = {constant}", params=params) == [2], constant
        assert ids(f"{column} IN ('{text}', '2000-01-01')", time_zone="Etc/GMT-3") == [3]
    assert ids(f"{column}::DATE = '2026-01-04 23:00:00-05'::DATE") == [0, 1, 2, 3]
    assert ids(f"{column}::DATE = '2026-01-04 23:00:00-05'") == []
    assert ids(f"{column}::DATE = '2026-01-04 19:00:00-05'") == [0, 1, 2, 3]
    with pytest.raises(QueryFailed, match="more than a time of day"):
        ids(f"{column}::TIME > '10:00:00-05'")


@pytest.mark.parametrize("column", ["zoned_ns", "zoned_us"])
def test_the_querys_zone_applies_inside_subqueries_and_windows(ids, column):
    ten = "TIMESTAMP '2026-01-05 10:00'"
    for where in [
        f"{column} IN (SELECT {ten})",
        f"{column} IN (SELECT {ten} WHERE id >= 0)",
        f"{column} >= ALL (SELECT {ten})",
        f"{column} = ANY([{ten}])",
        f"{column} IN (SELECT plain_ns FROM hours)",
        f"plain_us - INTERVAL 5 HOUR IN (SELECT {column} FROM hours WHERE id = 3)",
        f"{column} = (SELECT lag({column}, 9, {ten}) OVER () FROM hours LIMIT 1)",
        f"{column}::TIME BETWEEN '09:30' AND '10:30'",
        f"{column}::TIME_NS = '10:00'",
    ]:
        assert ids(where, **NEW_YORK) == [3], where
    assert ids("zoned_ns::TIMESTAMP_S = '2026-01-05 10:00:00'", **NEW_YORK) == [3]
    assert ids("zoned_ns = ANY(?)", params=[["2026-01-05 10:00:00"]], **NEW_YORK) == [3]


def test_a_constants_range_is_not_cast_without_the_zone(shared_cluster):
    times = "CASE WHEN range = 0 THEN '2026-01-05 01:00:00+00'::TIMESTAMPTZ_NS ELSE '2026-01-05 02:00:00+00' END"
    sql = f"SELECT count(*) FROM (SELECT {times} t FROM range(2)) WHERE t::DATE = '2026-01-04'"
    assert rows_of(ask(shared_cluster.host, sql, **NEW_YORK)) == [[2]]


@pytest.mark.parametrize("name", ["BST", "ist", "CST"])
def test_an_ambiguous_abbreviation_is_refused(ids, name):
    with pytest.raises(QueryFailed, match="bad_time_zone"):
        ids("true", time_zone=name)
    for time in [
        f"zoned_ns AT TIME ZONE '{name}'",
        f"zoned_us AT TIME ZONE '{name}'",
        f"'2026-07-01 12:00:00 {name}'",
        f"TIMESTAMPTZ '2026-07-01 12:00:00 {name}'",
        f"time_bucket(INTERVAL 1 DAY, zoned_ns, '{name}')",
        f"make_timestamptz(2026, 7, 1, 0, 0, 0, '{name}')",
    ]:
        with pytest.raises(QueryFailed, match="ambiguous"):
            ids(f"plain_us > {time}")


def test_a_fixed_offset_keeps_its_zeros(ids):
    assert ids("hour(zoned_us) = 20", time_zone="UTC+10") == [1]
    assert ids("hour(zoned_ns) = 7", time_zone="UTC-03:00") == [1]


@pytest.mark.parametrize(
    "zone", ["America/Vancouver", "Asia/Almaty", "Australia/Lord_Howe", "Africa/Casablanca"]
)
def test_output_and_sql_agree_on_every_offset(shared_cluster, zone):
    sql = (
        "SELECT t, strftime(t, '%Y-%m-%dT%H:%M:%S') FROM"
        " (SELECT to_timestamp(range * range * 7919) t FROM range(3000))"
    )
    rows = shared_cluster.host.rows(sql, f"--time-zone={zone}")
    assert [written[:19] for written, _ in rows] == [formatted for _, formatted in rows]


@pytest.mark.parametrize("zone", ["America/New_York", "Australia/Lord_Howe", "America/Sao_Paulo"])
def test_nanoseconds_follow_the_clocks_as_duckdbs_own_types_do(shared_cluster, zone):
    """Each quarter of an hour in a year, and so both sides of each change."""
    tests = ["X::TIMESTAMP", "X::DATE", "hour(X)", "dayofweek(X)", "week(X)", "X + INTERVAL 1 DAY"]
    tests += [f"date_trunc('{part}', X)" for part in ("second", "minute", "hour", "day", "month")]
    tests += [f"X AT TIME ZONE '{zone}'", f"(X AT TIME ZONE 'UTC') AT TIME ZONE '{zone}'"]
    differ = ", ".join(
        f"count_if({test.replace('X', 'ns')} <> {test.replace('X', 'us')})::INT" for test in tests
    )
    times = (
        "SELECT to_timestamp(1483228807 + range * 900) us, us::TIMESTAMPTZ_NS ns FROM range(35040)"
    )
    answer = ask(shared_cluster.host, f"SELECT {differ} FROM ({times})", time_zone=zone)
    assert dict(zip(tests, rows_of(answer)[0], strict=True)) == dict.fromkeys(tests, 0)
