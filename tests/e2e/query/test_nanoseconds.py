"""Nanosecond columns keep every digit. Plain DuckDB drops three, so pyarrow is the judge."""

import datetime
import random
import time

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from support.sql import ask, publish_rows, rows_of

NOON = 1_799_150_400 * 10**9  # 2027-01-05 12:00:00 UTC
ZONED, LOCAL = pa.timestamp("ns", "UTC"), pa.timestamp("ns")
HOUR = 3600 * 10**9


@pytest.fixture(scope="module", params=[ZONED, LOCAL], ids=["zoned", "local"])
def ticks(request, shared_cluster, tmp_path_factory):
    """Rows a few nanoseconds apart, so that many share a microsecond."""
    name = "zoned" if request.param == ZONED else "local"
    rng = random.Random(1)
    times = sorted(rng.sample(range(NOON, NOON + 5000), 600))
    rows = pa.table({"id": range(600), "ts": pa.array(times, request.param)})
    publish_rows(shared_cluster, tmp_path_factory.mktemp(name), name, rows, row_group_size=20)
    return name, rows


def text(nanos):
    return pa.array([nanos], LOCAL).cast(pa.string())[0].as_py()


def test_output_has_every_digit_and_the_columns_type(shared_cluster, ticks):
    name, rows = ticks
    assert ask(shared_cluster.host, f"FROM {name}").equals(rows)
    described = shared_cluster.host.rows(f"DESCRIBE {name}")
    assert described[1][1] == {"zoned": "TIMESTAMPTZ_NS", "local": "TIMESTAMP_NS"}[name]


@pytest.mark.parametrize(
    ("operator", "function"), [("=", pc.equal), ("<", pc.less), (">=", pc.greater_equal)]
)
def test_filters_tell_nanoseconds_apart(shared_cluster, ticks, operator, function):
    name, rows = ticks
    for value in (rows["ts"][i] for i in (0, 19, 20, 311, 599)):
        expected = rows.filter(function(rows["ts"], value))
        sql = f"FROM {name} WHERE ts {operator} "
        assert ask(shared_cluster.host, f"{sql} '{text(value.value)}'").equals(expected)
        assert ask(shared_cluster.host, f"{sql} ?", params=[text(value.value)]).equals(expected)


def test_comparing_with_microseconds_rounds_nothing(shared_cluster, ticks):
    name, rows = ticks
    later = sum(value > NOON + 2000 for value in rows["ts"].cast(pa.int64()).to_pylist())
    for kind in ("TIMESTAMP", "TIMESTAMPTZ"):
        sql = f"SELECT count(*) FROM {name} WHERE ts > {kind} '2027-01-05 12:00:00.000002'"
        assert shared_cluster.host.rows(sql) == [[later]]
    sql = f"SELECT count(*) FROM {name} WHERE ts BETWEEN DATE '0001-01-01' AND DATE '9999-12-31'"
    assert shared_cluster.host.rows(sql) == [[600]]


def test_expressions_keep_the_digits(shared_cluster, ticks):
    name, rows = ticks
    times = rows["ts"].cast(pa.int64()).to_pylist()
    answer = ask(
        shared_cluster.host,
        "SELECT epoch_ns(ts), ts + INTERVAL 1 HOUR, ts - INTERVAL 1 DAY, "
        "ts::VARCHAR::TIMESTAMPTZ_NS,"
        "ts AT TIME ZONE 'Asia/Tokyo', lag(ts, 0) OVER (ORDER BY ts), "
        "greatest(ts, DATE '2020-01-01'),"
        f"[ts], {{'t': ts}}, nanosecond(ts), strftime(ts, '%S.%n') FROM {name} ORDER BY ts",
    )
    tokyo = 9 * HOUR if name == "zoned" else -9 * HOUR
    assert rows_of(answer) == [
        [
            t,
            t + HOUR,
            t - 24 * HOUR,
            t,
            t + tokyo,
            t,
            t,
            [t],
            {"t": t},
            t - NOON,
            f"00.{t - NOON:09}",
        ]
        for t in times
    ]
    answer = ask(
        shared_cluster.host,
        "SELECT min(ts), max(ts), arg_max(ts, id), arg_max(id, ts), count(DISTINCT ts),"
        f"quantile_disc(ts, 1), first(ts ORDER BY id DESC), mode(ts ORDER BY id) FROM {name}",
    )
    first, last = times[0], times[-1]
    assert rows_of(answer) == [[first, last, last, 599, 600, last, last, first]]


def test_a_plan_that_is_copied_keeps_the_digits(shared_cluster, ticks):
    name, rows = ticks
    sql = (
        f"WITH later AS (SELECT ts + INTERVAL 1 HOUR AS t FROM {name}) "
        "FROM later WHERE t = (SELECT max(t) FROM later)"
    )
    assert rows_of(ask(shared_cluster.host, sql)) == [[rows["ts"][-1].value + HOUR]]


def test_a_subquery_can_stand_for_a_timestamp(shared_cluster, ticks):
    name, rows = ticks
    last, newest = rows["ts"][-1].value, f"(SELECT max(ts) FROM {name})"
    sql = (
        f"SELECT count(*), {newest} - INTERVAL 1 HOUR + INTERVAL 2 HOUR, {newest} AT TIME ZONE 'UTC',"
        f"strftime({newest}, '%n') FROM {name} WHERE ts > {newest} - INTERVAL 1 MICROSECOND"
    )
    recent = sum(time.value > last - 1000 for time in rows["ts"])
    assert rows_of(ask(shared_cluster.host, sql)) == [
        [recent, last + HOUR, last, f"{last - NOON:09}"]
    ]


def test_json_and_times_of_day_follow_the_zone(shared_cluster):
    time = "'2027-01-05 12:00:00.000000007+00'::TIMESTAMPTZ_NS"
    sql = f"SELECT to_json({{t: [{time}]}}), {time}::TIME_NS, {time}::JSON"
    assert shared_cluster.host.rows(sql, "--time-zone=Asia/Tokyo") == [
        [
            '{"t":["2027-01-05 21:00:00.000000007+09"]}',
            "21:00:00.000000007",
            '"2027-01-05 21:00:00.000000007+09"',
        ]
    ]


def test_times_of_day_keep_their_digits(shared_cluster, tmp_path):
    host, kind = shared_cluster.host, pa.time64("ns")
    times = [HOUR + 1, HOUR + 2, None, 24 * HOUR - 1]
    rows = pa.table(
        {"t": pa.array(times, kind), "l": pa.array([[t] for t in times], pa.list_(kind))}
    )
    publish_rows(shared_cluster, tmp_path, "clock", rows, row_group_size=1)
    assert ask(host, "FROM clock").cast(rows.schema).equals(rows)
    reply = host.query(
        "SELECT t, hour(t), t + INTERVAL 1 HOUR FROM clock WHERE t = '01:00:00.000000002'"
    )
    assert reply["rows"] == [["01:00:00.000000002", 1, "02:00:00.000000002"]]
    assert reply["stats"]["chunks_needed"] == 1
    assert host.rows("SELECT count(*) FROM clock WHERE t > TIME '01:00'") == [[3]]

    window = "OVER (ORDER BY t RANGE INTERVAL 1 SECOND PRECEDING)"
    assert host.rows(f"SELECT count(t) {window} FROM clock ORDER BY t") == [[1], [2], [1], [0]]

    # A narrower file with other columns makes export write both files again.
    narrower = pa.table({"t": pa.array([7], pa.time64("us")), "n": [1]})
    publish_rows(shared_cluster, tmp_path, "clock", narrower, "--allow-column-changes")
    shared_cluster.run("export", "clock", tmp_path / "out")
    exported = pq.read_table(tmp_path / "out")
    assert exported["t"].equals(pa.chunked_array([pa.array([*times, 7000], kind)]))
    assert pc.list_flatten(exported["l"]).equals(rows["t"])


def test_asof_join_never_matches_a_quote_from_the_future(shared_cluster, ticks, tmp_path):
    name, quotes = ticks
    times = list(range(NOON + 100, NOON + 5000, 37))
    trades = pa.table({"ts": pa.array(times, quotes["ts"].type)})
    publish_rows(shared_cluster, tmp_path, f"{name}_trades", trades)
    answer = ask(
        shared_cluster.host,
        f"SELECT t.ts, q.id FROM {name}_trades t ASOF JOIN {name} q ON t.ts >= q.ts ORDER BY 1",
    )
    assert rows_of(answer) == rows_of(trades.join_asof(quotes, on="ts", by=[], tolerance=-HOUR))


@pytest.mark.parametrize("kind", [ZONED, LOCAL], ids=["zoned", "local"])
def test_compares_with_now_and_prunes(shared_cluster, tmp_path, kind):
    name = f"recent_{kind.tz or 'local'}".lower()
    times = [time.time_ns() - hours * HOUR - HOUR // 2 for hours in range(48, -1, -1)]
    rows = pa.table({"ts": pa.array(times, kind)})
    publish_rows(shared_cluster, tmp_path, name, rows, row_group_size=1)
    reply = shared_cluster.host.query(
        f"SELECT count(ts) FROM {name} WHERE ts > now() - INTERVAL 3 HOUR AND ts <= now()"
    )
    assert reply["rows"] == [[3]]
    assert reply["stats"]["chunks_needed"] == 3


def test_times_before_1970_round_down(shared_cluster, tmp_path):
    publish_rows(shared_cluster, tmp_path, "early", pa.table({"ts": pa.array([-1], ZONED)}))
    answer = ask(
        shared_cluster.host, "SELECT ts::DATE, ts::VARCHAR, ts + INTERVAL 1 SECOND FROM early"
    )
    assert rows_of(answer) == [
        [datetime.date(1969, 12, 31), "1969-12-31 23:59:59.999999999+00", 999_999_999]
    ]


def test_nested_nanoseconds(shared_cluster, tmp_path):
    kind = pa.struct(
        [("zoned", pa.list_(ZONED)), ("local", LOCAL), ("us", pa.timestamp("us", "UTC"))]
    )
    rows = pa.table({"s": pa.array([{"zoned": [NOON + 1], "local": NOON + 2, "us": 3}], kind)})
    publish_rows(shared_cluster, tmp_path, "nested", rows)
    assert ask(shared_cluster.host, "FROM nested").cast(rows.schema).equals(rows)


def test_the_time_zone_is_the_querys_and_never_the_machines(make_cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("TZ", "Asia/Tokyo")
    monkeypatch.setenv("LC_ALL", "th_TH.UTF-8")  # Its calendar is in the year 2570.
    cluster = make_cluster()
    publish_rows(cluster, tmp_path, "t", pa.table({"ts": pa.array([NOON + 11 * HOUR + 7], ZONED)}))
    sql = "SELECT ts::VARCHAR, year(ts), day(ts), ts = '2027-01-05 18:00:00.000000007' FROM t"
    assert cluster.host.rows(sql) == [["2027-01-05 23:00:00.000000007+00", 2027, 5, False]]
    assert cluster.host.rows(sql, "--time-zone=America/New_York") == [
        ["2027-01-05 18:00:00.000000007-05", 2027, 5, True]
    ]
    assert cluster.host.rows("SELECT strftime(ts, '%H.%n%z %%n') FROM t", "--time-zone=CET") == [
        ["00.000000007+01 %n"]
    ]
    answer = ask(cluster.host, "FROM t", time_zone="Europe/Oslo")
    assert answer.schema.field("ts").type == pa.timestamp("ns", "Europe/Oslo")
