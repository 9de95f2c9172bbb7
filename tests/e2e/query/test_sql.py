"""What SQL can read through a host, and what it can't."""

import datetime
import decimal
import json
import struct

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.sql import QueryFailed, ask, plain_duckdb, publish_rows, rows_of


def test_every_file_that_duckdb_reads_gives_the_same_rows(shared_cluster, parquet_testing):
    compared = 0
    for number, path in enumerate(sorted(parquet_testing.glob("*.parquet"))):
        if path.name == "int96_from_spark.parquet":  # DuckDB misreads it: see test_mending.py.
            continue
        columns = "*"
        if path.name == "nested_structs.rust.parquet":
            # A legacy TIMESTAMP_MICROS is an instant, as pyarrow reads it. DuckDB drops the zone.
            columns = """* REPLACE (ul_observation_date::STRUCT(min TIMESTAMPTZ, max TIMESTAMPTZ,
                mean TIMESTAMPTZ, count UBIGINT, sum TIMESTAMPTZ, variance TIMESTAMPTZ)
                AS ul_observation_date)"""
        try:
            expected = plain_duckdb().execute(f"SELECT {columns} FROM '{path}'").fetch_arrow_table()
        except duckdb.Error:
            continue
        shared_cluster.publish(f"file{number}", path)
        answer = ask(shared_cluster.host, f"FROM file{number}")
        assert answer.schema == expected.schema, path.name
        assert rows_of(answer) == rows_of(expected), path.name
        # Alone, each column is decoded from a schema with none of the others.
        for name in expected.column_names[:12]:
            answer = ask(shared_cluster.host, f'SELECT "{name}" FROM file{number}')
            assert rows_of(answer) == rows_of(expected.select([name])), (path.name, name)
        compared += 1
    assert compared >= 40


def test_nested_columns_under_a_selective_filter(shared_cluster, tmp_path):
    """Whole runs of rows fail the filter, so the other columns' decoders must skip them."""
    oracle = plain_duckdb()
    oracle.execute(
        "CREATE TABLE nested AS SELECT i, i // 3000 % 4 AS run, range(i % 4) AS list,"
        "CASE WHEN i % 5 > 0 THEN {'a': i, 'b': {'c': [i::VARCHAR], 'd': -i}} END AS s,"
        "MAP {i % 3: [{'x': i}]} AS m, uuid() AS u, to_days(i::INT) AS span FROM range(30000) t(i)"
    )
    oracle.execute(f"COPY nested TO '{tmp_path}/nested.parquet' (ROW_GROUP_SIZE 14000)")
    shared_cluster.publish("nested", tmp_path / "nested.parquet")
    for sql in (
        "FROM nested WHERE run = 2",
        "SELECT s.b.d, m FROM nested WHERE run = 3 AND s.a % 7 = 0",
        "SELECT s.b.c FROM nested WHERE s.a > 29000",
        "SELECT s.a FROM nested WHERE s IS NOT NULL AND s.b.d > -9",
        "SELECT i FROM nested WHERE s IS NULL AND len(list) = 3",
        "SELECT unnest(list), s.a FROM nested LIMIT 9",
    ):
        expected = oracle.execute(sql).fetch_arrow_table()
        assert rows_of(ask(shared_cluster.host, sql)) == rows_of(expected), sql


def test_a_writers_wrong_statistics_decide_nothing(shared_cluster, tmp_path):
    path = tmp_path / "lying.parquet"
    pq.write_table(pa.table({"x": [1, 5, 123_456_789]}), path, compression="gzip")
    data = path.read_bytes()
    footer = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    lie = data[footer:].replace(struct.pack("<q", 123_456_789), struct.pack("<q", 4))
    path.write_bytes(data[:footer] + lie)
    assert duckdb.sql(f"SELECT count(*) FROM '{path}' WHERE x > 4").fetchall() == [(0,)]

    shared_cluster.publish("lying", path)
    assert shared_cluster.host.rows("SELECT count(*) FROM lying WHERE x > 4") == [[2]]
    assert shared_cluster.host.rows("SELECT max(x) FROM lying") == [[123_456_789]]


def test_columns_match_by_name_and_old_files_widen(shared_cluster, tmp_path):
    cents = decimal.Decimal("1.25")
    old = {
        "id": pa.array([1], pa.int8()),
        "Price": pa.array([cents], pa.decimal128(5, 2)),
        "ts": pa.array([1], pa.timestamp("us", "UTC")),
        "tags": pa.array([[1]], pa.list_(pa.int32())),
        "blank": pa.nulls(1),
    }
    new = {
        "venue": ["X"],
        "blank": ["set"],
        "tags": [[2**40]],
        "ts": pa.array([1001], pa.timestamp("ns", "UTC")),
        "PRICE": pa.array([cents * 2], pa.decimal128(20, 4)),
        "id": [2**40],
    }
    first = publish_rows(shared_cluster, tmp_path, "grown", pa.table(old))
    publish_rows(shared_cluster, tmp_path, "grown", pa.table(new))
    host = shared_cluster.host
    both = [[1, cents, 1000, [1], None, None], [2**40, cents * 2, 1001, [2**40], "set", "X"]]
    assert rows_of(ask(host, "FROM grown")) == both
    for where in ("price = 1.25", "venue IS NULL", "ts < '1970-01-01 00:00:00.000001001'"):
        assert rows_of(ask(host, f"FROM grown WHERE {where}")) == both[:1], where
    assert rows_of(ask(host, "FROM grown", at=[first])) == [[1, cents, 1, [1], None]]


def test_partition_folders_are_columns_that_prune(shared_cluster, tmp_path):
    for day in range(1, 5):
        folder = tmp_path / f"date=2027-01-0{day}" / f"venue={'AB'[day % 2]}"
        folder.mkdir(parents=True)
        pq.write_table(pa.table({"x": [day, day * 10]}), folder / "part.parquet")
    shared_cluster.publish("hive", tmp_path)
    host = shared_cluster.host
    sql = "SELECT date, venue, x FROM hive WHERE date > '2027-01-02' AND venue = 'B'"
    day = datetime.date(2027, 1, 3)
    assert rows_of(ask(host, sql)) == [[day, "B", 3], [day, "B", 30]]
    assert host.query(sql)["stats"]["chunks_needed"] == 1
    reply = host.query("SELECT venue, count(*) FROM hive GROUP BY ALL ORDER BY ALL")
    assert (reply["rows"], reply["stats"]["chunks_needed"]) == ([["A", 4], ["B", 4]], 0)


@pytest.fixture(scope="module")
def numbers(shared_cluster, tmp_path_factory):
    rows = pa.table({"i": range(1000), "word": [f"w{i % 10}" for i in range(1000)]})
    folder = tmp_path_factory.mktemp("numbers")
    publish_rows(shared_cluster, folder, "numbers", rows, row_group_size=10)
    return rows


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT i, sum(i) OVER (PARTITION BY word ORDER BY i ROWS 2 PRECEDING) "
        "FROM numbers ORDER BY i",
        "PIVOT (SELECT *, i // 500 AS half FROM numbers) ON word USING sum(i) ORDER BY ALL",
        "UNPIVOT (SELECT i, i * 2 AS j FROM numbers LIMIT 2) ON i, j",
        "SELECT column_name, min, max, count FROM (SUMMARIZE numbers)",
        "DESCRIBE SELECT word, avg(i) FROM main.numbers GROUP BY 1",
        "SELECT a.i FROM numbers a "
        "WHERE i = (SELECT max(i) FROM numbers WHERE word = a.word) ORDER BY 1",
        "SELECT word FROM numbers EXCEPT SELECT word FROM numbers WHERE i < 8 ORDER BY 1",
        "SELECT word, count(*) FROM numbers WHERE i > 995 GROUP BY ROLLUP (word) ORDER BY ALL",
        "SELECT count(*) FROM numbers USING SAMPLE 7 ROWS",
        "SELECT list_filter([1, 2, 3], x -> x > i) FROM numbers "
        "WHERE len(list_filter([2], x -> x > i)) > 0",
        "SELECT DISTINCT ON (word) word, i FROM numbers ORDER BY word, i DESC",
        "SELECT numbers FROM numbers WHERE word COLLATE NOCASE = 'W3' LIMIT 2",
    ],
)
def test_statements_answer_as_duckdb_does(shared_cluster, numbers, sql):
    oracle = plain_duckdb()
    oracle.from_arrow(numbers).create("numbers")
    expected = oracle.execute(sql).fetch_arrow_table()
    assert rows_of(ask(shared_cluster.host, sql)) == rows_of(expected)


@pytest.mark.parametrize(
    ("where", "params"),
    [
        ("i IN (?, ?)", [5, 995]),
        ("i IN $wanted", {"wanted": [5, 995]}),
        ("i = ANY($1)", [[5, 995]]),
        ("word = $w AND (i < $n OR i > 1000 - $n)", {"w": "w5", "n": 10}),
    ],
)
def test_parameters_prune_like_constants(shared_cluster, numbers, where, params):
    sql = f"SELECT i, word FROM numbers WHERE {where} ORDER BY i"
    reply = shared_cluster.host.query(sql, f"--params={json.dumps(params)}")
    assert reply["rows"] == [[5, "w5"], [995, "w5"]]
    assert reply["stats"]["chunks_needed"] == 4


def test_parameters_stay_values(shared_cluster, numbers):
    sql = "SELECT count(*) FROM numbers WHERE word = ?"
    assert rows_of(ask(shared_cluster.host, sql, params=["w1' OR '1' = '1"])) == [[0]]
    with pytest.raises(QueryFailed, match=r"parameter \$1 has no value"):
        ask(shared_cluster.host, sql)


def test_types_that_arrow_lacks_come_as_text(shared_cluster):
    sql = f"SELECT {2**128 - 1}::UHUGEINT, ['0101'::BIT], '{10**50}'::BIGNUM, current_setting('TimeZone')"
    assert shared_cluster.host.rows(sql) == [[str(2**128 - 1), ["0101"], str(10**50), "UTC"]]


@pytest.mark.parametrize("value", ["[to_hours(200000000)]", "'12:00:00+02'::TIMETZ"])
def test_a_value_that_arrow_would_change_is_an_error(shared_cluster, value):
    with pytest.raises(QueryFailed, match="cast it to VARCHAR"):
        ask(shared_cluster.host, f"SELECT {value}")


def test_rows_that_an_offset_passes_over_are_not_fetched(shared_cluster, tmp_path):
    for first in range(0, 300, 100):
        rows = pa.table({"n": range(first, first + 100)})
        publish_rows(shared_cluster, tmp_path, "paged", rows, row_group_size=10)
    for offset, chunks in ((0, 1), (99, 2), (100, 1), (250, 1), (299, 1), (300, 0), (999, 0)):
        reply = shared_cluster.host.query(f"SELECT n + 1 FROM paged LIMIT 3 OFFSET {offset}")
        assert reply["rows"] == [[n + 1] for n in range(300)][offset : offset + 3]
        assert reply["stats"]["chunks_needed"] == chunks
    assert shared_cluster.host.rows("FROM paged WHERE n > 49 LIMIT 1 OFFSET 100") == [[150]]


def test_sql_reaches_no_file_and_changes_no_setting(shared_cluster, numbers, tmp_path):
    host, secret, out = shared_cluster.host, tmp_path / "secret.csv", tmp_path / "out"
    secret.write_text("hidden\n")
    for sql in (
        f"FROM '{secret}'",
        f"FROM read_text('{secret}')",
        f"FROM read_blob('{host.data}/**')",
        f"FROM parquet_metadata('{host.data}/mirror/**')",
        f"FROM json_execute_serialized_sql(json_serialize_sql('FROM read_text(''{secret}'')'))",
        f"COPY numbers TO '{out}'",
        f"EXPORT DATABASE '{out}'",
        f"ATTACH '{out}'",
        f"SELECT 1; COPY numbers TO '{out}'",
        "SET enable_external_access = true",
        "SET TimeZone = 'Asia/Tokyo'",
        "SELECT current_setting('temp_directory')",
        "LOAD parquet",
        "CREATE MACRO m() AS 1",
        'FROM "numbers@1"',
    ):
        done = host.run("query", sql, check=False)
        assert done.returncode == 1, sql
        assert "hidden" not in done.stdout + done.stderr
    assert not out.exists()
    assert host.rows("SELECT current_setting('TimeZone')") == [["UTC"]]


def test_exists_on_the_same_table_matches_null_keys(shared_cluster, tmp_path):
    rows = pa.table({"id": range(5), "venue": ["X", None, "X", None, "Y"]})
    publish_rows(shared_cluster, tmp_path, "first_of_each", rows)
    earlier = "FROM first_of_each b WHERE b.venue IS NOT DISTINCT FROM a.venue AND b.id < a.id"
    sql = f"SELECT id FROM first_of_each a WHERE NOT EXISTS ({earlier}) ORDER BY id"
    assert rows_of(ask(shared_cluster.host, sql)) == [[0], [1], [4]]


def test_an_anti_join_that_statistics_rule_out_keeps_its_columns(shared_cluster, tmp_path):
    high = {"k": [5, 3, 5, None, 4], "x": [4, 6, 5, 3, 5], "y": [3, 8, None, 3, 5]}
    low = {"k": [1, 3, 2, 2, 3, 3, 2], "y": [5, 5, 5, 5, 3, 5, 1]}
    publish_rows(shared_cluster, tmp_path, "high", pa.table(high))
    publish_rows(shared_cluster, tmp_path, "low", pa.table(low))
    joins = "high a ANTI JOIN low b ON a.x + a.x = b.k JOIN low c ON a.k + a.k = c.y"
    sql = f"SELECT a.y, count(*) OVER (PARTITION BY a.y ORDER BY c.k) FROM {joins}"
    assert rows_of(ask(shared_cluster.host, sql)) == []


@pytest.mark.parametrize(
    "call",
    [
        "make_date(year => 2024, day => 3, month => 4)",
        "make_time(1, sec => 3, min => 2)",
        "date_diff('day', enddate := DATE '2027-01-05', startdate := DATE '2027-01-01')",
        'lag(1, "default" := 0) OVER ()',
        "(SELECT arg_max(val := 1, arg := 2))",
        "* FROM query('SELECT pow(y := 3, x := 2)')",
        "* FROM (UNPIVOT (SELECT 2 AS a) ON pow(y := 3, x := a))",
        "lag(1, default_value := 0) OVER ()",
        "nth_value(nth := 1, expr := 2) OVER ()",
        "concat_ws(string := 'a', separator := ',')",
        "substr('abc', len := 2)",
        "if(true, otherwise := 1, then_value := 2)",
    ],
)
def test_names_that_would_reorder_a_built_in_functions_arguments_are_refused(shared_cluster, call):
    with pytest.raises(QueryFailed, match="by position"):
        ask(shared_cluster.host, f"SELECT {call}")


@pytest.mark.parametrize("item", ["* REPLACE -x AS x", "-COLUMNS('x')"])
def test_a_key_of_an_array_that_a_star_may_name_is_refused(shared_cluster, item):
    sql = f"SELECT ARRAY(SELECT {item} FROM range(2) t(x) ORDER BY {{}})"
    with pytest.raises(QueryFailed, match="write ORDER BY 1"):
        ask(shared_cluster.host, sql.format("x"))
    assert ask(shared_cluster.host, sql.format("1"))[0].to_pylist() == [[-1, 0]]
    assert ask(shared_cluster.host, sql.format("t.x"))[0].to_pylist() == [[0, -1]]


@pytest.mark.parametrize(
    "condition",
    [
        "p = 2",
        "p = 2.0",
        "p IN (1, 2)",
        "CASE p WHEN 2 THEN true END",
        "(('[' || p || ']')::JSON->0) = 2",
        "'[' || p || ']' = [2]",
        "p::ENUM('1.96', '2.00', '20e-1') = 2",
        "EXISTS (FROM (SELECT p) JOIN (SELECT 2 AS p) USING (p))",
    ],
)
def test_a_column_of_text_is_never_rounded_in_a_comparison(shared_cluster, condition):
    sql = f"SELECT count(*) FROM unnest(?) t(p) WHERE {condition}"
    assert ask(shared_cluster.host, sql, params=[["2.00", "20e-1", None]])[0].to_pylist() == [2]
    with pytest.raises(QueryFailed, match="'1.96' has more places"):
        ask(shared_cluster.host, sql, params=[["2.00", "1.96"]])


def test_a_column_of_text_is_never_cut_to_an_interval_or_a_list_of_dates(shared_cluster):
    sql = "SELECT p = INTERVAL 1 SECOND FROM unnest(?) t(p)"
    assert ask(shared_cluster.host, sql, params=[["1 s", "1 month"]])[0].to_pylist() == [
        True,
        False,
    ]
    with pytest.raises(QueryFailed, match="has more places"):
        ask(shared_cluster.host, sql, params=[["1.0000001 s"]])
    sql = "SELECT p = [DATE '2027-01-05'] FROM (VALUES ('[2027-01-05 10:00:00]')) t(p)"
    with pytest.raises(QueryFailed, match="is finer than the DATE"):
        ask(shared_cluster.host, sql)


def test_a_written_cast_still_rounds_text(shared_cluster):
    sql = "SELECT p::INT = 2 FROM (VALUES ('1.96')) t(p)"
    assert ask(shared_cluster.host, sql)[0].to_pylist() == [True]


def test_unpivot_keeps_the_digits_of_a_literal(shared_cluster):
    sql = "UNPIVOT (SELECT 0 AS n) ON n + epoch_ns(TIMESTAMP '1970-01-01 00:00:00.000000001')"
    assert ask(shared_cluster.host, sql)["value"].to_pylist() == [1]


def test_names_of_arguments_in_their_order_are_taken(shared_cluster):
    days = "date_diff('day', startdate := DATE '2027-01-01', enddate := $day)"
    calls = f"{days}, round(1.26, digits := 1) * 10, struct_insert({{'a': 1}}, struct := 2, b := 3, c := 4).b"
    sql = f"SELECT [{calls}, list_append(e := 5, l := [])[1]]::INT[]"
    found = ask(shared_cluster.host, sql, params={"day": "2027-01-05"})
    assert found[0].to_pylist() == [[4, 13, 3, 5]]


@pytest.mark.parametrize(
    "condition, sizes",
    [
        ("price >= '100.004'", [2]),
        ("price < $price", [1]),
        ("size = '1.5'", []),
        ("size <> '15e-1'", [1, 2]),
        ("size = '2.00' AND price = '100.010'", [2]),
        ("size BETWEEN '1.4' AND '2.25'", [2]),
        ("size IN ('1', '1.5', '2.1', '3', '4', '5')", [1]),
        ("list_contains([size], '1.5')", []),
        ("size = '1.5'::INT", [2]),
    ],
)
def test_a_quoted_number_is_compared_whole(shared_cluster, tmp_path, request, condition, sizes):
    table = f"quoted_{request.node.callspec.indices['condition']}"
    prices = [decimal.Decimal("100.00"), decimal.Decimal("100.01")]
    rows = pa.table({"size": [1, 2], "price": prices})
    publish_rows(shared_cluster, tmp_path, table, rows, row_group_size=1)
    params = {"params": {"price": "100.004"}} if "$" in condition else {}
    found = ask(
        shared_cluster.host, f"SELECT size FROM {table} WHERE {condition} ORDER BY 1", **params
    )
    assert found[0].to_pylist() == sizes
