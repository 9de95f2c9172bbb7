"""A time that nanoseconds can't hold may be compared with them, and is never taken for a value."""

import datetime as dt

import pyarrow as pa
import pytest

from support.sql import QueryFailed, ask, publish_rows, rows_of

FAR = [dt.date(2999, 12, 31), dt.date(9999, 12, 31)]
NEAR = [dt.datetime(2024, 1, day, tzinfo=dt.UTC) for day in (1, 2)]
ENDS = [
    "coalesce(lead(ts) OVER (ORDER BY ts), '9999-12-31')",
    "lead(ts, 1, DATE '9999-12-31') OVER (ORDER BY ts)",
    "CASE WHEN day(ts) = 1 THEN ts + INTERVAL 1 DAY ELSE far END",
    "if(day(ts) = 1, ts + INTERVAL 1 DAY, far_ts)",
    "if(day(ts) = 1, ts + INTERVAL 1 DAY, make_date(9997 + day(ts), 12, 31))",
    "if(day(ts) = 1, ts + INTERVAL 1 DAY, [far][1])",
    "if(day(ts) = 1, ts + INTERVAL 1 DAY, ts + INTERVAL 300 YEAR)",
]


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    for unit in ("ns", "us"):
        rows = pa.table({"ts": pa.array(NEAR, pa.timestamp(unit, "UTC")), "far": FAR})
        rows = rows.append_column("far_ts", rows["far"].cast(pa.timestamp("us")))
        publish_rows(shared_cluster, tmp_path_factory.mktemp(unit), f"far_{unit}", rows)
    return shared_cluster.host


def answer(host, unit, end, sql, shared=""):
    spans = f"SELECT ts, far, {end} AS until FROM far_{unit}"
    return rows_of(ask(host, f"WITH spans AS {shared} ({spans}) {sql}"))


@pytest.mark.parametrize("shared", ["", "MATERIALIZED"])
@pytest.mark.parametrize("end", ENDS)
def test_it_is_refused_as_a_value(host, end, shared):
    for sql in (
        "SELECT until FROM spans",
        "SELECT max(until) FROM spans",
        "SELECT count(*) FROM spans WHERE until::DATE = DATE '9999-12-31'",
        "SELECT until::DATE - ts::DATE FROM spans",
        "SELECT sum(date_diff('day', ts, until)) FROM spans",
        "SELECT year(until + INTERVAL 1 DAY) FROM spans",
        "SELECT list(until) FROM spans",
        "SELECT (SELECT year(until) FROM range(1)) FROM spans",
        "SELECT count(*) FROM (SELECT ts FROM spans UNION SELECT far FROM spans)",
        "SELECT count(*) FROM (SELECT DISTINCT greatest(ts, far) FROM spans)",
        "SELECT count(*) FROM spans GROUP BY greatest(ts, far)",
    ):
        with pytest.raises(QueryFailed, match="outside the years 1677 to 2262"):
            print(sql, answer(host, "ns", end, sql, shared))


@pytest.mark.parametrize("end", ENDS)
def test_it_may_be_compared_clipped_or_left_out(host, end):
    for sql in (
        "SELECT count(*), count(until) FROM spans WHERE until > TIMESTAMPTZ '2100-01-01'",
        "SELECT day(a.ts), day(b.ts) FROM spans a JOIN spans b ON b.ts BETWEEN a.ts AND a.until ORDER BY ALL",
        "SELECT day(ts) FROM spans s WHERE EXISTS (FROM spans WHERE ts + INTERVAL 1 YEAR < s.until)",
        "SELECT year(least(until, '2025-01-01')) FROM spans ORDER BY until DESC",
        "SELECT day(min(until)), day(arg_max(ts, until)), arg_min(day(ts), until) FROM spans",
        "SELECT (SELECT count(*) FROM far_us u WHERE u.ts < s.until) FROM spans s ORDER BY ts",
        "SELECT DISTINCT ON (year(ts)) day(ts) FROM spans ORDER BY year(ts), until DESC",
        "SELECT count(*) FROM spans WHERE (until, 1) > (ts, 0)",
        "SELECT day(until) FROM spans WHERE until < '2100-01-01'",
        "SELECT day(ts) FROM spans WHERE until < '2100-01-01' AND year(until) = 2024",
        "SELECT day(ts) FROM (SELECT ts FROM spans UNION ALL SELECT far FROM spans) WHERE ts < '2100-01-01' ORDER BY 1",
        "SELECT until IS NULL, row_number() OVER (ORDER BY until DESC) FROM spans ORDER BY ts",
        "SELECT max(date_diff('day', ts, far)), min(DATE '9999-12-31' - ts > INTERVAL 1 DAY) FROM spans",
    ):
        assert answer(host, "ns", end, sql) == answer(host, "us", end, sql), sql


def test_an_infinity_that_is_written_stays(host):
    end = "coalesce(lead(ts) OVER (ORDER BY ts), 'infinity')"
    sql = "SELECT until::VARCHAR FROM spans ORDER BY until DESC LIMIT 1"
    assert answer(host, "ns", end, sql) == [["infinity"]]


def test_a_deletion_may_compare_it_and_does_not_take_it_for_a_value(shared_cluster, tmp_path):
    ended = pa.array([NEAR[0], None], pa.timestamp("ns", "UTC"))
    publish_rows(shared_cluster, tmp_path, "ends", pa.table({"ended": ended, "far": FAR}))
    for end in ("coalesce(ended, '9999-12-31')", "coalesce(ended, far)"):
        with pytest.raises(RuntimeError, match="outside the years 1677 to 2262"):
            shared_cluster.publish("ends", f"--delete-where=year({end}) <> 9999")
    shared_cluster.publish("ends", "--delete-where=coalesce(ended, far) < '2100-01-01'")
    assert shared_cluster.host.rows("SELECT year(far) FROM ends") == [[9999]]


def test_a_union_of_two_units_with_no_far_time_gets_no_check(host):
    both = "(SELECT ts FROM far_us UNION ALL SELECT ts FROM far_ns)"
    end = f"SELECT coalesce(lead(ts) OVER (ORDER BY ts), 'infinity') AS until FROM {both}"
    assert rows_of(ask(host, f"SELECT max(until)::VARCHAR FROM ({end})")) == [["infinity"]]
    reply = host.query(f"SELECT count(*) FROM {both} WHERE ts::DATE = '2030-01-01'")
    assert (reply["rows"], reply["stats"]["bytes_needed"]) == ([[0]], 0)


@pytest.mark.parametrize("kind", ["TIME", "TIME_NS"])
@pytest.mark.parametrize("other", ["TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_NS", "TIMESTAMPTZ_NS"])
def test_a_time_of_day_does_not_cut_a_timestamp(host, kind, other):
    clock, stamp = f"'10:00'::{kind}", f"'1999-01-01 10:00'::{other}"
    for form in ("{} = {}", "{} < {}", "coalesce({}, {})", "{} UNION ALL SELECT {}"):
        for sides in ((clock, stamp), (stamp, clock)):
            if form.startswith("coalesce") and sides[0] == stamp:
                continue  # The time of day is never reached.
            with pytest.raises(QueryFailed):
                print(sql := "SELECT " + form.format(*sides), ask(host, sql))
