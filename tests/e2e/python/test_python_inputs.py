"""Parameters, the caller's tables and results arrive unchanged, or are refused."""

import datetime as dt
import enum
import sys
import types

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from dateutil.relativedelta import FR, relativedelta

import lacuna
import lacuna.dbapi
from support.publishing import write

MOMENT = pd.Timestamp("2027-01-05 09:30:00.000000007", tz="Asia/Tokyo")
LAG = pd.Timedelta(-1007, "ns")


@pytest.fixture(scope="module")
def host(shared_cluster):
    return lacuna.connect(shared_cluster.host.config)


@pytest.mark.parametrize("value", [MOMENT, MOMENT.tz_localize(None), LAG])
def test_nanoseconds_arrive_at_any_depth(host, value):
    whole = value.floor("s")
    for path, given in [
        ("", value),
        ("[3]", [whole, None, value]),
        ("[2][1]", [None, [value], []]),
        ("[2].a[1]", [{"b": 1}, {"a": (value,)}]),
        (".a.b", {"a": {"b": value}}),
        ("[1]", pd.Series([value])),
        ("[2][1]", [pl.from_pandas(pd.Series([one])) for one in (whole.as_unit("ns"), value)]),
    ]:
        assert host.sql(f"SELECT ($1){path} AS v", [given]).to_pandas()["v"][0] == value, path
    objects = pd.Series([value, None], dtype=object)
    for path, mine in [
        ("", {"v": [value, pd.NaT]}),
        ("", {"v": objects}),
        ("", {"v": np.array([value], object)}),
        ("", pd.DataFrame({"v": objects})),
        ("", pd.DataFrame({"x": [1]}, pd.Index([value], object, name="v"))),
        ("[1]", pd.DataFrame({"v": [[value], np.nan]})),
    ]:
        found = host.sql(f"SELECT v{path} AS v FROM mine", tables={"mine": mine}).to_pandas()
        assert found["v"][0] == value, mine


@pytest.mark.parametrize("is_kept", [False, True])
def test_a_maps_key_and_value_keep_their_types_of_nanoseconds(shared_cluster, is_kept):
    time, span = pa.timestamp("ns", "UTC"), pa.duration("ns")
    kind = pa.map_(time, pa.map_(span, pa.list_(pa.time64("ns"))))
    mine = pa.table({"m": pa.array([[(1704205800 * 10**9 + 1, [(1500, [7])])]], kind)})
    host = lacuna.connect(shared_cluster.host.config, time_zone="UTC")
    if is_kept:
        host.keep("kept_map", "FROM mine", tables={"mine": mine})
    found = host.sql("FROM kept_map") if is_kept else host.sql("FROM mine", tables={"mine": mine})
    assert found.to_arrow()["m"].equals(mine["m"])


def test_a_published_map_keeps_the_units_of_its_key_and_value(shared_cluster, host, tmp_path):
    kind = pa.map_(pa.timestamp("ns", "UTC"), pa.timestamp("us", "UTC"))
    maps = pa.array([[(1704205800 * 10**9 + 1, 1704205800 * 10**6)]], kind)
    shared_cluster.publish("maps", write(tmp_path / "maps.parquet", m=maps))
    assert host.sql("FROM maps").to_arrow()["m"].cast(kind).chunk(0).equals(maps)


def test_a_nested_nan_of_pandas_stays_null_beside_a_time(host):
    mine = pd.DataFrame({"v": [{"ts": MOMENT, "px": [np.nan, 1.5]}]})
    found = host.sql("SELECT v.px FROM mine", tables={"mine": mine}).to_arrow()
    assert found[0].to_pylist() == [[None, 1.5]]


def test_the_last_day_arrives_beside_a_zone_in_the_east(host):
    last = dt.datetime(9999, 12, 31, 23, tzinfo=dt.UTC)
    first = dt.datetime(2027, 1, 1, tzinfo=dt.timezone(dt.timedelta(hours=9)))
    mine = pd.DataFrame({"v": pd.Series([first, last], dtype=object)})
    found = host.sql("SELECT epoch(max(v)) FROM mine", tables={"mine": mine}).to_arrow()
    assert found[0].to_pylist() == [last.timestamp()]


def test_flags_are_their_number(host):
    side = enum.IntFlag("Side", ["BUY", "SELL"])
    assert host.sql("SELECT ? AS n", [side.BUY | side.SELL]).to_arrow()["n"].to_pylist() == [3]


def test_numpy_days_are_dates(host):
    days = np.array(["2027-01-05", "NaT"], "datetime64[D]")
    found = host.sql("SELECT ? AS one, ? AS all", [days[0], days]).to_arrow().to_pylist()
    assert found == [{"one": dt.date(2027, 1, 5), "all": [dt.date(2027, 1, 5), None]}]


@pytest.mark.parametrize(
    "values, right",
    [
        (np.array(["2027-01-05T09:30", "NaT"], "M8[5s]"), [dt.datetime(2027, 1, 5, 9, 30), None]),
        (np.array([5], "M8[2D]"), [dt.date(1970, 1, 11)]),
        (np.array([3], "m8[10ms]"), [pa.MonthDayNano([0, 0, 30_000_000])]),
        ([np.float16(0.5), 2], [0.5, 2]),
    ],
)
def test_numpys_rarer_types_keep_their_values(host, values, right):
    sql = "SELECT v FROM mine UNION ALL SELECT unnest(?)"
    found = host.sql(sql, [values], tables={"mine": {"v": values}}).to_arrow()
    assert found["v"].to_pylist() == right * 2


def test_an_offset_moves_a_time_as_it_does_in_pandas(host):
    start = pd.Timestamp("2027-01-05")
    assert host.sql("SELECT ?", [pd.offsets.Hour(-2)]).to_pandas().iloc[0, 0] == pd.Timedelta("-2h")
    for offset in (
        -pd.DateOffset(months=1),
        3 * pd.DateOffset(weeks=1, hours=2),
        pd.DateOffset(3),
    ):
        assert host.sql("SELECT ? + ?", [start, offset]).to_pandas().iloc[0, 0] == start + offset
        mine = pd.DataFrame({"ts": [start], "shift": [offset]})
        moved = host.sql("SELECT ts + shift FROM mine", tables={"mine": mine}).to_pandas()
        assert moved.iloc[0, 0] == start + offset


def test_a_frame_keeps_its_key_and_its_periods(host):
    def sent(frame):
        return host.sql("FROM mine", tables={"mine": frame}).to_arrow().to_pydict()

    assert sent(pd.DataFrame({"x": [1, 2]}, pd.RangeIndex(3, 7, 2, name="id"))) == {"x": [1, 2], "id": [3, 5]}  # fmt: skip
    assert sent(pd.DataFrame({"x": [1, 2]})) == {"x": [1, 2]}
    quarters = pd.PeriodIndex(["2026Q4", None], freq="Q", name="q")
    assert sent(pd.DataFrame({"p": quarters}, quarters)) == {"p": ["2026Q4", None], "q": ["2026Q4", None]}  # fmt: skip


@pytest.mark.parametrize(
    "value",
    [
        [2**53 + 1, 0.5],
        [[dt.date(2027, 1, 5)], [dt.datetime(2027, 1, 5, 9)]],
        [LAG, 5],
        [np.datetime64("2027-01-05", "ns"), np.datetime64("9999-12-31", "s")],
        dt.time(9, tzinfo=dt.UTC),
        pa.MonthDayNano([1, 0, 7]),
        pd.DateOffset(day=15),
        pd.DateOffset(days=1.5),
        pd.Timestamp(np.datetime64("12000-01-01", "s")),
        pd.Timedelta(np.timedelta64(10**15, "s")),
        np.timedelta64(2**62, "10ms"),
        pd.offsets.BusinessDay(),
        pd.DataFrame({"sym": ["A"]}),
        object(),
    ],
    ids=type,
)
def test_what_would_change_is_refused(host, shared_cluster, value):
    with pytest.raises(lacuna.QueryError):
        host.sql("FROM mine", tables={"mine": {"v": [value]}})
    with pytest.raises(lacuna.dbapi.ProgrammingError):
        lacuna.dbapi.connect(shared_cluster.host.config).cursor().execute("SELECT ?", [value])


def test_a_result_that_python_cannot_hold_is_not_changed(host, shared_cluster):
    clock = "'10:00:00.000000001'::TIME_NS"
    cursor = lacuna.dbapi.connect(shared_cluster.host.config).cursor()
    assert host.sql(f"SELECT {clock} AS t").to_pandas()["t"][0] == "10:00:00.000000001"
    row = cursor.execute(f"SELECT [{{'a': {clock}}}], MAP {{1: {clock}}}").fetchone()
    assert row == ([{"a": "10:00:00.000000001"}], [(1, "10:00:00.000000001")])
    assert host.sql("SELECT MAP {1: [TIME '10:00']}").to_polars().height == 1
    for convert in (
        host.sql("SELECT [INTERVAL 1 DAY]").to_polars,
        host.sql("SELECT INTERVAL 1 MONTH").to_polars,
        host.sql("SELECT TIME '24:00'").to_polars,
        host.sql("SELECT [TIME '24:00']").to_pandas,
        cursor.execute("SELECT TIME '24:00'").fetchone,
    ):
        with pytest.raises(lacuna.Error):
            convert()


def test_only_the_named_levels_of_an_index_become_columns(host):
    def sent(frame):
        return host.sql("FROM f", tables={"f": frame}).to_arrow().to_pydict()

    frame = pd.DataFrame({"sym": ["A", "C", "A", "B"]})
    for changed in (frame[frame.sym != "C"], frame.sort_values("sym"), frame.set_index(frame.sym)):
        assert sent(changed) == {"sym": list(changed.sym)}
    frame["id"] = [7, 8, 9, 5]
    levels = frame.set_index("sym", append=True, drop=False).set_index("id", append=True)
    assert sent(levels.iloc[[3, 0]]) == {"sym": ["B", "A"], "id": [5, 7]}
    assert sent(frame.groupby("sym").agg({"id": ["max"], "sym": "count"}))["sym"] == ["A", "B", "C"]
    numbered = pd.MultiIndex.from_tuples([("A", 7)], names=[1, None])
    assert sent(pd.DataFrame({"x": [0]}, numbered)) == {"x": [0], "1": ["A"]}
    with pytest.raises(lacuna.QueryError, match="both named 'sym'"):
        sent(frame.groupby("sym").agg({"sym": "count"}))


@pytest.mark.parametrize(
    ("values", "kind"),
    [
        ([1, 2], "Int64"),
        ([1, 2], "int64[pyarrow]"),
        ([1.5, None], "Float64"),
        ([True, False], "boolean"),
        (["A", None], "string"),
        (["A", None], "category"),
        ([dt.datetime(2027, 1, 1), None], "timestamp[us][pyarrow]"),
    ],
)
def test_an_index_that_copies_a_column_of_another_dtype_is_left_out(host, values, kind):
    frame = pd.DataFrame({"id": values}, pd.Index(values, name="id")).astype(kind)
    assert host.sql("FROM f", tables={"f": frame}).to_arrow().to_pydict() == {"id": values}
    frame.index = frame.index[::-1]
    with pytest.raises(lacuna.QueryError, match="both named 'id'"):
        host.sql("FROM f", tables={"f": frame})


@pytest.mark.parametrize("kind", ["str", "object", "category"])
def test_a_pandas_column_with_a_missing_text_can_be_a_parameter(host, kind):
    column = pd.Series(["A", np.nan, "B"], dtype=kind)
    for value in (column, pd.Index(column), column.array):
        assert host.sql("SELECT ?", [value]).to_arrow()[0].to_pylist() == [["A", None, "B"]]


@pytest.mark.parametrize("kind", ["TIMESTAMPTZ", "TIMESTAMPTZ_NS"])
def test_times_in_a_list_keep_their_zone_in_pandas(host, kind):
    times = f"['2027-01-05 18:00:00'::{kind}]"
    sql = f"SELECT {times} AS plain, [{times}] AS deep, {{'a': {times}}} AS field"
    row = host.sql(sql, time_zone="Asia/Tokyo").to_pandas().iloc[0]
    for time in (row["plain"][0], row["deep"][0][0], row["field"]["a"][0]):
        assert str(time) == "2027-01-05 18:00:00+09:00"


@pytest.mark.parametrize("columns", ["1 AS a, 2 AS a", "union_value(a := 1)"])
def test_what_polars_cannot_hold_is_our_error(host, columns):
    with pytest.raises(lacuna.QueryError, match="Polars can't hold"):
        host.sql(f"SELECT {columns}").to_polars()


def test_a_relativedelta_arrives_whole_or_is_refused(host):
    start = dt.datetime(2027, 1, 31, 9, 30)  # noqa: DTZ001
    for span in (
        relativedelta(),
        relativedelta(years=1, months=1, weeks=2, hours=3, microseconds=4),
        -relativedelta(days=1.5),
    ):
        (row,) = host.sql("SELECT ? + ? AS t", [start, span]).to_arrow().to_pylist()
        assert row == {"t": start + span}
    month, days = relativedelta(months=1), pa.MonthDayNano([0, 2, 0])
    assert (
        host.sql("SELECT ?::TEXT", [[month, days]]).to_arrow()[0][0].as_py() == "[1 month, 2 days]"
    )
    for value in ([month, dt.timedelta(7)], type("Tenor", (relativedelta,), {})(day=31)):
        with pytest.raises(lacuna.QueryError):
            host.sql("SELECT ?", [value])
    for anchor in ({"day": 31}, {"weekday": FR}, {"hour": 0}, {"leapdays": 1}):
        for value in (relativedelta(months=1, **anchor), [relativedelta(**anchor)]):
            with pytest.raises(lacuna.QueryError, match="no interval"):
                host.sql("SELECT ?", [value])


@pytest.mark.parametrize("sign", ["", "-"])
@pytest.mark.parametrize(
    "kind", ["DATE", "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_MS", "TIMESTAMP_NS", "TIMESTAMPTZ_NS"]
)
def test_an_infinite_time_is_not_given_as_a_real_one(shared_cluster, kind, sign):
    host = lacuna.connect(shared_cluster.host.config)
    cursor = lacuna.dbapi.connect(shared_cluster.host.config).cursor()
    rows = f"FROM (VALUES ('2027-01-05'::{kind}), (NULL), ('{sign}infinity'::{kind})) t(x)"
    for value in ("x", "[{'a': x}]"):
        result = host.sql(f"SELECT {value} AS until {rows}")
        assert len(result.to_arrow()) == 3
        for convert in (result.to_pandas, result.to_polars):
            with pytest.raises(lacuna.Error, match="'until' has an infinite time"):
                convert()
        cursor.execute(f"SELECT {value} {rows}")
        assert cursor.fetchone() and cursor.fetchone()
        with pytest.raises(lacuna.dbapi.DataError, match="infinite"):
            cursor.fetchone()
    with pytest.raises(Exception, match="infinite"):
        pl.read_database(f"SELECT x {rows}", cursor.connection)
    finite = host.sql(f"SELECT CASE WHEN isfinite(x) THEN x END AS x {rows}")
    assert finite.to_pandas()["x"].isna().tolist() == [False, True, True]


@pytest.mark.parametrize("count", [1, 200])
@pytest.mark.parametrize("value", ["DATE '10000-01-01'", "TIMESTAMP '0044-03-15 (BC)'"])
def test_a_year_that_python_lacks_is_an_error_of_the_data(shared_cluster, value, count):
    cursor = lacuna.dbapi.connect(shared_cluster.host.config).cursor()
    with pytest.raises(lacuna.dbapi.DataError, match="cast that column"):
        list(cursor.execute(f"SELECT {value} FROM range({count})").fetchall())


def test_the_command_line_keeps_a_lone_list(shared_cluster):
    for given, found in [("[[2200]]", [2200]), ("[[]]", []), ("[[1,2]]", [1, 2])]:
        for flags in (["--params", given], [f"--params={given}"]):
            assert shared_cluster.host.rows("SELECT ?", *flags) == [[found]]


@pytest.mark.parametrize("zone", ["America/New_York", "America/Vancouver", "Pacific/Apia"])
def test_a_filter_on_a_day_follows_polars_rules_for_the_zone(shared_cluster, tmp_path, zone):
    starts = [dt.datetime(year, month, 30, tzinfo=dt.UTC) for year in (2027, 2100) for month in (6, 12)]  # fmt: skip
    times = [start + dt.timedelta(minutes=30 * n) for start in starts for n in range(144)]
    table = zone.partition("/")[2].lower()
    shared_cluster.publish(table, write(tmp_path / "t.parquet", ts=times))
    lazy = lacuna.connect(shared_cluster.host.config, time_zone=zone).scan_polars(table)
    whole, ts = lazy.collect(), pl.col("ts").dt
    tests = [ts.date() == start.date() + dt.timedelta(days) for start in starts for days in (0, 1)]
    tests += [ts.day() == 30, ~(ts.month() != 7), ts.year() < 2028, ts.day() > ts.month()]
    for test in tests:
        assert lazy.filter(test).collect().equals(whole.filter(test)), test


@pytest.mark.parametrize("holder", [dict, pd.DataFrame])
@pytest.mark.parametrize(
    "values, expected",
    [
        ([np.float16(1.5), 2], [1.5, 2]),
        ([2, None, np.float16(1.5)], [2, None, 1.5]),
        ([[np.float16(1.5), 2], [3]], [[1.5, 2], [3]]),
        ([{"a": np.float16(1.5)}, {"a": 2}], [{"a": 1.5}, {"a": 2}]),
        ([np.float16(1.5), np.float16(2)], [1.5, 2]),
    ],
)
def test_a_half_float_among_objects_keeps_its_fraction(shared_cluster, holder, values, expected):
    mine = holder({"x": pd.Series(values, dtype=object).to_numpy()})
    found = lacuna.connect(shared_cluster.host.config).sql("FROM mine", tables={"mine": mine})
    assert found.to_arrow()["x"].to_pylist() == expected


@pytest.mark.parametrize("library", ["polars", "numpy"])
def test_a_table_is_sent_while_another_thread_imports_a_library(host, monkeypatch, library):
    monkeypatch.setitem(sys.modules, library, types.ModuleType(library))  # as an import begins
    assert host.sql("FROM mine", tables={"mine": {"x": pa.array([1])}}).to_arrow().to_pydict() == {
        "x": [1]
    }
