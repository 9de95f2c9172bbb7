"""A time that nanoseconds can't hold may be compared with them, and is never taken for a value."""

import datetime as dt
import operator

import pyarrow as pa
import pytest

import lacuna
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


@pytest.mark.parametrize("far", ["9999-12-31", "1500-01-01", "2262-04-12", "1677-09-20"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT coalesce(NULL::TIMESTAMP_NS, '{0}') > '2999-12-31'",
        "SELECT '{0}'::TIMESTAMP_NS",
        "SELECT s::TIMESTAMPTZ_NS FROM (VALUES ('{0}')) t(s)",
        "SELECT [greatest(x, ts) FOR x IN [DATE '{0}']] FROM far_ns",
        "SELECT [ts, DATE '{0}'] FROM far_ns",
        "SELECT list_concat([ts], [DATE '{0}']) FROM far_ns",
        "SELECT {{'t': ts}} FROM far_ns UNION ALL SELECT {{'t': DATE '{0}'}}",
        "SELECT DATE '{0}' + '10:00'::TIME_NS",
        "SELECT ts + (DATE '{0}' - ts::DATE) * INTERVAL 1 DAY FROM far_ns",
        "WITH RECURSIVE r(t) AS (SELECT min(ts) FROM far_ns UNION SELECT DATE '{0}' FROM r) FROM r",
        "FROM far_ns a ASOF JOIN (SELECT DATE '{0}' + range::INT AS d FROM range(2)) b ON a.ts >= b.d",
    ],
)
def test_it_never_becomes_infinity(host, sql, far):
    with pytest.raises(QueryFailed, match="outside the years 1677 to 2262"):
        print(ask(host, sql.format(far)))


def test_a_try_gives_null_for_it(host):
    sql = "SELECT TRY_CAST(far AS TIMESTAMP_NS), try(far_ts::TIMESTAMPTZ_NS) FROM far_ns"
    assert rows_of(ask(host, sql)) == [[None, None]] * 2


def test_a_clients_own_table_is_treated_alike(host):
    client, ends = lacuna.connect(host.config), {"ends": pa.table({"until": FAR})}
    with pytest.raises(lacuna.Error, match="outside the years 1677 to 2262"):
        client.sql("SELECT greatest(ts, until) FROM far_ns, ends", tables=ends).to_arrow()
    assert len(client.sql("FROM far_ns JOIN ends ON ts < until", tables=ends).to_arrow()) == 4


# In the order of time. Those with an odd place are far.
LINE = [
    ["-infinity"],
    ["0001-01-01", "1677-09-21"],
    ["1677-09-21 00:12:43.145224194", "2024-01-01", "2262-04-11 23:47:16.854775806"],
    ["2262-04-12", "9999-12-31"],
    ["infinity"],
]
TESTS = {
    "<": operator.lt,
    "<=": operator.le,
    "=": operator.eq,
    "<>": operator.ne,
    ">=": operator.ge,
    ">": operator.gt,
}


@pytest.mark.parametrize("kind", ["TIMESTAMP_NS", "TIMESTAMPTZ_NS"])
@pytest.mark.parametrize(
    "spelling", ["'{}'", "DATE '{}'", "TIMESTAMPTZ '{}'", "'{}'::TIMESTAMP_NS", "day", "text"]
)
def test_it_compares_rightly_with_every_time_of_nanoseconds(host, kind, spelling):
    places, times = zip(*[(i, time) for i in (0, 2, 4) for time in LINE[i]], strict=True)
    for place, far in [(i, far) for i in (1, 3) for far in LINE[i]]:
        other = spelling.format(far)
        tests = {
            f"ts {sign} {other}": [test(i, place) for i in places] for sign, test in TESTS.items()
        }
        tests |= {
            f"{other} {sign} ts": [test(place, i) for i in places] for sign, test in TESTS.items()
        }
        tests[f"ts IN ({other}, {other})"] = [False] * len(places)
        tests[f"ts BETWEEN {other} AND 'infinity'"] = [i > place for i in places]
        tests[f"(SELECT ts) BETWEEN '-infinity' AND {other}"] = [i < place for i in places]
        if spelling != "text":
            tests[f"{other} IN [ts]"] = [False] * len(places)
        if spelling == "day":
            tests["ts IN [day]"] = [False] * len(places)
            tests["ts < ALL (SELECT day)"] = [i < place for i in places]
        rows = f"""SELECT unnest({list(times)})::{kind} AS ts, '{far}' AS text, text::DATE AS day"""
        got = ask(host, f"SELECT {', '.join(tests)} FROM ({rows}) ORDER BY ts")
        assert (
            dict(zip(tests, (column.to_pylist() for column in got.columns), strict=True)) == tests
        )


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM t WHERE ts < far AND far_ts > ts AND ts <> far",
        "SELECT count(*) FROM t WHERE ts BETWEEN '0001-01-01' AND '9999-12-31 23:59:59.999999'",
        "SELECT count(*) FROM t a JOIN t b ON a.ts BETWEEN b.ts AND b.far",
        "SELECT count(*) FROM t a JOIN t b ON a.ts = b.far_ts",
        "SELECT count(*) FROM t JOIN (SELECT far + 1 AS e FROM t) ON ts < e AND ts + INTERVAL 1 DAY < e",
        "SELECT count(*) FROM t WHERE far BETWEEN ts AND DATE '3000-01-01'",
        "SELECT count(*) FROM t WHERE '2500-01-01' BETWEEN ts AND far_ts",
        "SELECT count(*) FROM t a JOIN t b ON b.far BETWEEN a.ts AND a.ts + INTERVAL 1 DAY",
        "SELECT count(*) FROM t a, t b WHERE b.far_ts BETWEEN a.ts AND a.ts + INTERVAL 1 DAY",
        "SELECT count(*) FROM t WHERE far NOT IN (SELECT ts FROM t) AND ts NOT IN (SELECT far FROM t)",
        ", u AS NOT MATERIALIZED (FROM t WHERE ts < far) SELECT count(*) FROM u, u v",
        "SELECT [x < far FOR x IN [ts]] FROM t",
        "SELECT max(date_diff('day', ts, far)), min(DATE '9999-12-31' - ts > INTERVAL 1 DAY) FROM t",
    ],
)
def test_nanoseconds_and_microseconds_compare_with_it_alike(host, sql):
    nanos, micros = (ask(host, f"WITH t AS (FROM far_{unit}) {sql}") for unit in ("ns", "us"))
    assert rows_of(nanos) == rows_of(micros)


def test_a_comparison_does_not_hide_a_cast_that_fails(host):
    with pytest.raises(QueryFailed, match="outside the years 1677 to 2262"):
        ask(host, "SELECT ts < far, far::TIMESTAMPTZ_NS, ts >= far FROM far_ns")


def test_a_far_constant_prunes(host):
    for test in ("ts > DATE '9999-12-31'", "ts < '0001-01-01'", "ts = '9999-12-31'"):
        reply = host.query(f"SELECT count(far) FROM far_ns WHERE {test}")
        assert (reply["rows"], reply["stats"]["bytes_needed"]) == ([[0]], 0), test


@pytest.mark.parametrize("end", ENDS[:6])
def test_microseconds_keep_it_as_the_message_says(host, end):
    sql = f"SELECT year({end}) FROM {{}}"
    cast = "(SELECT * REPLACE (ts::TIMESTAMPTZ AS ts) FROM far_ns)"
    assert rows_of(ask(host, sql.format(cast))) == [[2024], [9999]]


def test_an_open_end_can_follow_nanoseconds_that_were_computed(host):
    made = "SELECT to_timestamp(range) AS ts FROM range(1)"
    times = f"{made} UNION ALL SELECT '2024-01-02'::TIMESTAMPTZ_NS"
    sql = f"SELECT coalesce(lead(ts) OVER (ORDER BY ts), 'infinity')::VARCHAR FROM ({times})"
    assert ["infinity"] in host.rows(sql)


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
    shared_cluster.publish("ends", "--delete-where=ended < far")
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
