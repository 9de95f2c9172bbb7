"""Lazy Polars frames, and the DB-API connection under pandas and Polars."""

import datetime as dt
import random
import uuid
from decimal import Decimal
from itertools import islice

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from polars.testing import assert_frame_equal

import lacuna
import lacuna.dbapi

ROWS = 2000
START = dt.datetime(2026, 12, 30, tzinfo=dt.UTC)
ODD_NAME = 'a "b" --'
CHOICES = {
    "sym": ["", "A", "AB", "B'", "a", "é", "Z"],
    "n": [-(2**31), -1, 0, 3, 5, 2**31 - 1],
    "x": [float("-inf"), -0.0, 0.1, 2.5, 1e300, float("nan")],
    "single": [0.1, 2.5, float("nan")],
    "money": [Decimal("-1.25"), Decimal("0.10"), Decimal("1.50")],
    "day": [dt.date(1969, 12, 31), dt.date(2026, 12, 31), dt.date(2027, 1, 1)],
    "ts": [START + dt.timedelta(hours=7 * n, microseconds=n) for n in range(12)],
    ODD_NAME: [False, True],
}


def source_frame():
    draw = random.Random(0)
    columns = {
        name: [None if draw.random() < 0.1 else values[(row * len(values) // ROWS + draw.randrange(2)) % len(values)] for row in range(ROWS)]
        for name, values in CHOICES.items()
    }  # fmt: skip
    kinds = {
        "n": pl.Int32,
        "single": pl.Float32,
        "money": pl.Decimal(9, 2),
        "ts": pl.Datetime("ns", "UTC"),
    }
    frame = pl.DataFrame({"id": range(ROWS), **columns}, schema_overrides=kinds)
    return frame.with_columns(
        pl.col("ts") + pl.duration(nanoseconds=pl.col("id") % 2), items=pl.concat_list("n")
    )


@pytest.fixture(scope="module")
def source(shared_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("mixed") / "mixed.parquet"
    source_frame().write_parquet(path, row_group_size=100)
    shared_cluster.publish("mixed", path)
    return pl.scan_parquet(path).collect()


@pytest.fixture(scope="module")
def host(shared_cluster):
    return lacuna.connect(shared_cluster.host.config)


def predicate(draw, depth):
    if depth > 0 and draw.random() < 0.7:
        first, second = predicate(draw, depth - 1), predicate(draw, depth - 1)
        return draw.choice([first & second, first & second, first | second, ~first, first ^ second])
    name = draw.choice(list(CHOICES))
    column, (value, other) = pl.col(name), draw.choices(CHOICES[name], k=2)
    if name in ("n", "x"):
        value = draw.choice([value, value, 2.5, 3])
    low, high = pl.lit(value), pl.lit(other)
    tests = [
        getattr(column, draw.choice(["eq", "ne", "lt", "le", "gt", "ge", "eq_missing", "ne_missing"]))(value),
        column.is_between(low, high, draw.choice(["both", "left", "right", "none"])),
        draw.choice([column.is_null(), column.is_not_null()]),
        draw.choice([
            pl.col("sym").is_in(draw.choices([None, *CHOICES["sym"]], k=draw.randrange(8)), nulls_equal=draw.random() < 0.3),
            pl.col("x").is_in(draw.choices([0.0, *CHOICES["x"]], k=6)),
            pl.col("sym").str.starts_with(draw.choice(["", "A", "%"])),
            pl.col("sym").str.to_lowercase() == "a",
            pl.col("ts").dt.date() >= dt.date(2027, 1, 1),
            pl.col("day").dt.year() == 2026,
            pl.col("n") < pl.col("id"),
            pl.col("id") % 7 == 0,
            pl.col("items").list.contains(3),
            pl.col(ODD_NAME),
        ]),
    ]  # fmt: skip
    return draw.choices(tests, [4, 1, 1, 3])[0]


@pytest.mark.parametrize("zone", ["UTC", "Asia/Tokyo"])
def test_generated_predicates_give_what_polars_gives_on_the_file(shared_cluster, source, zone):
    lazy = lacuna.connect(shared_cluster.host.config, time_zone=zone).scan_polars("mixed")
    plain = source.with_columns(pl.col("ts").dt.convert_time_zone(zone))
    draw = random.Random(zone)
    for _ in range(300):
        test, columns = predicate(draw, 2), ["id", *draw.sample(list(CHOICES), 2)]
        try:
            right = plain.filter(test).select(columns)
        except pl.exceptions.SchemaError:  # Polars compares no times of different zones.
            continue
        assert lazy.filter(test).select(columns).collect().equals(right), test


def test_limits_counts_and_joins(host, source):
    lazy, test = host.scan_polars("mixed"), pl.col("n") > 0
    for shape in [
        lambda frame: frame,
        lambda frame: frame.head(900).filter(test),
        lambda frame: frame.filter(test).head(5),
        lambda frame: frame.filter(pl.col("id") < 0),
        lambda frame: frame.slice(150, 3),
        lambda frame: frame.with_row_index("at").select("at"),
        lambda frame: frame.head(2).with_row_index("at").select("at"),
        lambda frame: frame.filter(test).with_row_index("at").select("at").tail(3),
        lambda frame: frame.select(pl.len()),
        lambda frame: frame.filter(pl.col("n") == pl.col("n").max()),
        lambda frame: frame.head(3).join(frame.select("id", "sym"), on="id").sort("id"),
    ]:
        assert_frame_equal(shape(lazy).collect(), shape(source.lazy()).collect())


@pytest.mark.parametrize("engine", ["in-memory", "streaming"])
def test_limits_in_any_order_equal_those_of_a_plain_frame(host, source, engine):
    lazy, draw = host.scan_polars("mixed"), random.Random(1)
    steps = [
        *("head(5)", "head(300)", "slice(2, 50)", "tail(40)", "sort('id', descending=True)"),
        "with_columns(gain=pl.col('id').diff())",
        "with_columns(total=pl.col('id').sum().over('sym'))",
        "filter(pl.col('id') > 3)",
    ]
    chains = [[steps[0], steps[5], steps[1]], [steps[3]], ["with_row_index()"]]
    chains += [draw.choices(steps, k=draw.randint(2, 5)) for _ in range(40)]
    for chain in chains:
        for last in ("select('id')", "select(pl.len())"):
            code = ".".join(["frame", *chain, last])
            ours, plain = (eval(code, {"pl": pl, "frame": f}) for f in (lazy, source.lazy()))
            right = plain.collect(optimizations=pl.QueryOptFlags.none())
            assert ours.collect(engine=engine).equals(right), code


@pytest.mark.parametrize("engine", ["in-memory", "streaming"])
def test_a_frame_that_is_used_twice_equals_a_plain_one(host, source, engine):
    for shape in [
        lambda frame: pl.concat([frame, frame]).slice(-30, 10),
        lambda frame: pl.concat([frame.slice(850), frame], how="diagonal").slice(-2100, 200),
        lambda frame: pl.concat([frame.tail(40), frame], how="diagonal").cache(),
    ]:
        right = shape(source.lazy()).collect(optimizations=pl.QueryOptFlags.none())
        assert_frame_equal(shape(host.scan_polars("mixed")).collect(engine=engine), right)


def test_filters_under_a_cache_are_kept(host, source):
    def ends(frame):
        n = pl.col("id")
        return pl.concat([frame.filter(n < 10), frame.filter(n > 1900)]).cache().filter(n > 5)

    assert_frame_equal(ends(host.scan_polars("mixed")).collect(), ends(source.lazy()).collect())


def test_a_lazy_frame_stays_on_its_version_and_fetches_what_sql_would(cluster, tmp_path):
    frame = pl.DataFrame(
        {"sym": [f"S{n // 100:02}" for n in range(ROWS)], "a": range(ROWS), "b": 1}
    )
    frame.write_parquet(tmp_path / "first.parquet", row_group_size=100)
    frame.head(1).write_parquet(tmp_path / "second.parquet")
    cluster.publish("t", tmp_path / "first.parquet")
    host = lacuna.connect(cluster.host.config)
    lazy = host.scan_polars("t")
    cluster.publish("t", tmp_path / "second.parquet")
    odd = pl.col("a") % 2 == 1
    assert lazy.filter((pl.col("sym") == "S03") & odd).select("a").collect().height == 50
    assert host.status()["held_chunks"] == 2
    assert lazy.filter(pl.col("sym").is_in(["S00", "S03"])).select("a").collect().height == 200
    assert lazy.select("b").head(3).collect().height == 3
    assert host.status()["held_chunks"] == 5
    assert host.scan_polars("t").select(pl.len()).collect().item() == ROWS + 1
    assert host.scan_polars("t", at="t@1").select(pl.len()).collect().item() == ROWS


@pytest.mark.filterwarnings("ignore:pandas only supports SQLAlchemy")
def test_a_time_inside_a_struct_or_a_map_reaches_pandas_as_a_time(shared_cluster):
    time = pd.Timestamp("2027-01-05 09:30:00.123456789")
    sql = f"""SELECT {{'t': t}} AS s, [{{'t': t}}] AS l, MAP {{1: t}} AS m
              FROM (VALUES (TIMESTAMP_NS '{time}'), (NULL)) v (t)"""
    frame = lacuna.connect(shared_cluster.host.config).sql(sql).to_pandas()
    assert frame.to_dict("list") == {
        "s": [{"t": time}, {"t": None}],
        "l": [[{"t": time}], [{"t": None}]],
        "m": [[(1, time)], [(1, None)]],
    }


def test_pandas_and_polars_read_through_the_dbapi(shared_cluster, source):
    with lacuna.dbapi.connect(shared_cluster.host.config) as connection:
        assert_frame_equal(pl.read_database("FROM mixed", connection), source)
        pieces = pl.read_database("FROM mixed", connection, iter_batches=True, batch_size=700)
        assert_frame_equal(pl.concat(pieces), source)
        assert pl.read_database("FROM mixed LIMIT 0", connection).columns == source.columns
        frame = pd.read_sql("SELECT id, ts FROM mixed WHERE id < ?", connection, params=[50])
        assert frame.equals(source.select("id", "ts").head(50).to_pandas())


@pytest.mark.parametrize("zone", ["UTC", "America/New_York"])
def test_a_cursors_values_are_those_of_arrow(shared_cluster, source, zone):
    # `moment` crosses the night on which New York's clocks go back, and 1970.
    sql = """
        SELECT *, TIMESTAMPTZ '2026-11-01 04:00:00Z' + to_seconds(id * 7.000001) AS moment,
          make_timestamp(999 - id) AS naive, make_timestamp_ns(999 - id), id % 3 = 0,
          (id % 200 - 100)::TINYINT, (id % 256)::UTINYINT, (-id)::SMALLINT, (id * 32)::USMALLINT,
          (id * 2e6)::UINTEGER, 18446744073709551615 - id::UBIGINT, NULL::BIGINT
        FROM mixed ORDER BY id"""
    with lacuna.dbapi.connect(shared_cluster.host.config, time_zone=zone) as connection:
        table = connection.host.sql(sql).to_arrow()
        cursor = connection.cursor().execute(sql)
        rows = [*cursor.fetchmany(3), *cursor.fetchmany(501)]
        rows += [*islice(cursor, 700), *cursor.fetchmany(5), cursor.fetchone(), *cursor.fetchall()]
    expected = zip(*(column.to_pylist() for column in table.columns), strict=True)
    assert list(map(repr, rows)) == list(map(repr, expected))


def test_a_cursor_follows_the_standard(shared_cluster, source):
    connection = lacuna.dbapi.connect(shared_cluster.host.config)
    cursor = connection.cursor().execute("SELECT id FROM mixed WHERE id < ?", [6])
    assert [column[0] for column in cursor.description] == ["id"] and "mixed" in cursor.versions
    assert (cursor.fetchone(), cursor.fetchmany(2), next(iter(cursor))) == (
        (0,),
        [(1,), (2,)],
        (3,),
    )
    assert (cursor.fetchall(), cursor.fetchall(), cursor.fetchone()) == ([(4,), (5,)], [], None)
    assert list(cursor.execute("FROM range(150000)")) == [(n,) for n in range(150_000)]
    cursor.execute("VALUES (DATE '2027-01-05'), ('2027-01-06'), ('12027-01-01')")
    assert [cursor.fetchone()[0].day, cursor.fetchone()[0].day] == [5, 6]
    with pytest.raises(lacuna.dbapi.ProgrammingError, match="no table"):
        cursor.execute("FROM nothing")
    cursor.execute("SELECT if(range = 9000000, error('late'), range) FROM range(9000001)")
    with pytest.raises(lacuna.dbapi.DatabaseError, match="late"):
        cursor.fetchall()
    with pytest.raises(lacuna.dbapi.InterfaceError):
        cursor.fetchall()
    connection.close()
    with pytest.raises(lacuna.dbapi.InterfaceError):
        cursor.execute("SELECT 1")


def test_lazy_filters_treat_uuids_and_json_as_polars_does(cluster, tmp_path):
    ids = [uuid.UUID(int=number) for number in (1, 0xAB, 2**127)]
    columns = {
        "u": pa.array([one.bytes for one in ids], pa.uuid()),
        "j": pa.array(["1", '"x"', " 1"], pa.json_()),
    }
    pq.write_table(pa.table(columns), tmp_path / "t.parquet", row_group_size=1)
    cluster.publish("t", tmp_path / "t.parquet")
    host = lacuna.connect(cluster.host.config)
    lazy, u, j, text = host.scan_polars("t"), pl.col("u"), pl.col("j"), str(ids[1])
    held = lazy.collect()
    tests = [
        u == text,
        u == text.upper(),
        u != text.upper(),
        u != "",
        u > "1",
        u.str.starts_with("0"),
    ]
    for test in [*tests, u.is_in([text, "x"]), j != "x", j == "1", j == u]:
        assert_frame_equal(lazy.filter(test).collect(), held.filter(test))
    for plan in (pl.lit(1), pl.len(), pl.int_range(pl.len())):
        assert_frame_equal(lazy.select(plan).collect(), held.select(plan))


def test_a_lazy_frame_gives_its_top_rows(host, source):
    top = host.scan_polars("mixed").sort("id", descending=True).head(2).collect()
    assert_frame_equal(top, source.tail(2).reverse())


def test_an_old_polars_is_refused_by_name(host, source, monkeypatch):
    monkeypatch.setattr(pl, "__version__", "1.43.2")
    with pytest.raises(ImportError, match=r"1\.44\.\d or later"):
        host.scan_polars("mixed")


def test_the_dbapi_has_the_standards_types_and_stays_closed(shared_cluster):
    dbapi = lacuna.dbapi
    connection = dbapi.connect(shared_cluster.host.config)
    cursor = connection.cursor().execute("SELECT 'a', 'a'::BLOB, 1, 1.5, now(), DATE '2027-01-05'")
    kinds = [dbapi.STRING, dbapi.BINARY, dbapi.NUMBER, dbapi.DATETIME, dbapi.ROWID]
    matches = [
        [n for n, kind in enumerate(kinds) if column[1] == kind] for column in cursor.description
    ]
    assert matches == [[0], [1], [2], [2], [3], [3]]
    noon = dt.datetime(2027, 1, 5, 12, 30).timestamp()
    assert dbapi.TimestampFromTicks(noon) == dt.datetime(2027, 1, 5, 12, 30)
    assert (dbapi.DateFromTicks(noon), dbapi.TimeFromTicks(noon)) == (
        dt.date(2027, 1, 5),
        dt.time(12, 30),
    )

    for months, kind in (("0", dt.timedelta), ("range // 5000", pa.MonthDayNano)):
        cursor.execute(f"SELECT to_months({months}) + INTERVAL 1 DAY FROM range(6000)")
        assert {type(row[0]) for row in [*cursor.fetchmany(2), *cursor]} == {kind}
    cursor.close()
    connection.close()
    for call in (lambda: cursor.execute("SELECT 1"), cursor.fetchone, connection.cursor):
        with pytest.raises(dbapi.InterfaceError):
            call()


@pytest.mark.parametrize("engine", ["in-memory", "streaming"])
def test_a_frame_that_is_joined_to_its_head_keeps_its_order(shared_cluster, tmp_path, engine):
    table, rows = f"joined_{engine[:2]}", list(range(5000))
    pl.DataFrame({"ts": [j // 2 for j in rows], "j": rows}).write_parquet(tmp_path / "a.parquet")
    shared_cluster.publish(table, tmp_path / "a.parquet")
    lazy = lacuna.connect(shared_cluster.host.config).scan_polars(table)
    lazy = lazy.unique("ts", keep="first", maintain_order=True)
    for n in (10, 3):
        lazy = lazy.join(lazy.head(n).select("j"), on="j", how="semi", maintain_order="left")
    assert "maintain_order: false" not in lazy.explain()
    lazy.sink_parquet(tmp_path / "sunk.parquet", engine=engine)
    sunk = pl.read_parquet(tmp_path / "sunk.parquet")
    for frame in (lazy.collect(engine=engine), *pl.collect_all([lazy], engine=engine), sunk):
        assert frame["j"].to_list() == [0, 2, 4]
