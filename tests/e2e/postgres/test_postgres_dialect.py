"""SQL on the PostgreSQL port means what it means to a real PostgreSQL, or is refused."""

import datetime as dt
import math
import shutil
import subprocess
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest

from harness.postgres import postgres_for, real_postgres
from support.postgres_clients import DRIVERS_PYTHON, JDBC_DRIVER, SQLALCHEMY_PYTHON, certificate
from support.postgres_statements import (
    ANSWERED,
    COLUMNS,
    DOUBTFUL,
    ESTIMATED,
    REPEATED,
    ROWS,
    UNTYPED,
    WHOLE,
)
from support.sql import publish_rows

REFUSED = "refused"


@pytest.fixture(scope="module")
def servers(shared_cluster, tmp_path_factory):
    publish_rows(shared_cluster, tmp_path_factory.mktemp("t"), "t", ROWS, row_group_size=3)
    keys = tmp_path_factory.mktemp("keys")
    certificate(keys, "server")
    (keys / "users").write_text("me:secret\n")
    (keys / "users").chmod(0o600)
    flags = [f"--tls-cert={keys}/server.pem", f"--tls-key={keys}/server.key", f"--passwords={keys}/users"]  # fmt: skip
    with (
        postgres_for(shared_cluster.host, "--tcp=127.0.0.1:0", *flags) as ours,
        real_postgres() as real,
    ):
        with psycopg.connect(real.address) as db:
            declared = ", ".join(f"{name} {kind}" for name, (kind, _) in COLUMNS.items())
            db.execute(f"CREATE TABLE t ({declared})")
            with db.cursor().copy("COPY t FROM STDIN") as copy:
                for row in ROWS.to_pylist():
                    copy.write_row(list(row.values()))
        yield ours, real


@pytest.fixture
def pair(servers):
    with (
        psycopg.connect(servers[0].address, autocommit=True, prepare_threshold=None) as ours,
        psycopg.connect(servers[1].address, autocommit=True, prepare_threshold=None) as real,
    ):
        yield ours, real


def comparable(value):
    """A value with its kind, since Python has 1 == 1.0 == Decimal(1)."""
    if isinstance(value, list | tuple):
        return [comparable(item) for item in value]
    if isinstance(value, dt.datetime):
        return value.isoformat()
    return "NaN" if isinstance(value, float) and math.isnan(value) else (type(value), value)


def answer(db, sql, values=None, **options):
    try:
        cursor = db.execute(sql, values, **options)
    except psycopg.Error as error:
        assert error.diag.message_detail not in ("engine_bug", "engine_crashed"), sql
        return REFUSED
    if cursor.description is None:
        return cursor.statusmessage
    return [column.name for column in cursor.description], comparable(cursor.fetchall())


def assert_alike(pair, sql, values=None, **options):
    ours, real = (answer(db, sql, values, **options) for db in pair)
    assert real != REFUSED, sql
    assert ours == real, (sql, values)


@pytest.mark.parametrize("zone, binary", [("UTC", False), ("America/New_York", True)])
@pytest.mark.parametrize("part", range(3))
def test_statements_are_answered_alike(pair, zone, binary, part):
    for sql in [f"SET TIME ZONE '{zone}'", *ANSWERED[part::3]]:
        assert_alike(pair, sql, binary=binary)


def test_whole_statements_are_answered_alike(pair):
    pair[0].execute("SET lacuna.integer_division = whole")
    for sql in WHOLE:
        assert_alike(pair, sql)


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_a_percentile_that_is_a_parameter_has_the_same_rank(pair, placeholder):
    sql = "SELECT percentile_disc({}) WITHIN GROUP (ORDER BY g) FROM generate_series(1, 100) g"
    for fraction in (0.07, 0.29, 0.5, 0.55, [0.07, 0.58], Decimal("0.07")):
        assert_alike(pair, sql.format(placeholder), [fraction])
    for fraction in (-0.5, 1.01, math.nan):
        assert answer(pair[0], sql.format(placeholder), [fraction]) == REFUSED


def test_parameters_inside_the_sides_of_a_merging_join_are_described_and_answered(pair):
    side = "SELECT id, date_trunc(%s, ts) AS hour FROM t WHERE size = ANY(%s) AND px > %s LIMIT %s"
    sql = f"SELECT id, hour FROM ({side}) s JOIN t USING (id) ORDER BY id"
    assert_alike(pair, sql, ["hour", "{100,7}", "0.00041", "20"])
    typed = "$2) AND day >= $5::date AND clock > $6::time AND id = ANY($7::int8[]"
    numbered = (sql % ("$1", typed, "$3", "$4")).encode()
    for db in pair:
        db.pgconn.prepare(b"", numbered)
        assert db.pgconn.describe_prepared(b"").nparams == 7


def test_percentiles_that_are_a_parameter_are_described(pair):
    for db in pair:
        db.pgconn.prepare(
            b"", b"SELECT percentile_disc($1::float8[]) WITHIN GROUP (ORDER BY id) FROM t"
        )
    ours, real = (db.pgconn.describe_prepared(b"") for db in pair)
    assert (ours.error_message, ours.nparams) == (b"", 1)
    assert (ours.param_type(0), ours.ftype(0)) == (real.param_type(0), real.ftype(0))


def test_days_are_added_alike_where_clocks_change(pair):
    times = "(SELECT start + n * INTERVAL '30 minutes' AS tz, n FROM generate_series(0, 150) n, (VALUES (TIMESTAMPTZ '2027-03-13'), ('2027-11-06'), ('2027-10-06')) v (start)) s"
    shifts = ["+ INTERVAL '1 day'", "- INTERVAL '1 day'", "+ INTERVAL '1 month'", "+ INTERVAL '1 day 12 hours'", "+ n % 2 * INTERVAL '1 day'", "+ INTERVAL '0 days'", "+ INTERVAL '1 month 1 day'", "- INTERVAL '1 day 12 hours'", "+ INTERVAL '-1 month 30 days 1 hour'"]  # fmt: skip
    assert_alike(pair, "SET TIME ZONE 'America/New_York'")
    for shift in shifts:
        assert_alike(pair, f"SELECT (tz {shift})::text FROM {times} ORDER BY tz")
    for zone in ("Pacific/Pago_Pago", "Pacific/Kiritimati"):
        assert_alike(pair, f"SET TIME ZONE '{zone}'")
        assert_alike(pair, "SELECT age(current_date), age(current_date - INTERVAL '3 hours')")


@pytest.mark.parametrize(
    "frame",
    [
        "INTERVAL '1 day' PRECEDING",
        "BETWEEN INTERVAL '1 day' FOLLOWING AND INTERVAL '2 days' FOLLOWING",
        "BETWEEN INTERVAL '1 month' PRECEDING AND INTERVAL '1 day' PRECEDING",
    ],
)
def test_a_range_frame_never_moves_backwards(pair, frame):
    times = "generate_series(TIMESTAMPTZ '2027-02-20', TIMESTAMPTZ '2027-04-02', '30 minutes') g"
    autumn = "generate_series(TIMESTAMPTZ '2027-11-06', TIMESTAMPTZ '2027-11-09', '30 minutes') g"
    assert_alike(pair, "SET TIME ZONE 'America/New_York'")
    assert_alike(pair, f"SELECT count(*) OVER (ORDER BY g RANGE {frame}) FROM {autumn} ORDER BY g")
    for key in ("g", "g DESC", "g::timestamp", "nullif(g, '2027-03-14')"):
        window = f"PARTITION BY extract(minute FROM g) ORDER BY {key} RANGE {frame}"
        assert_alike(pair, f"SELECT count(*) OVER ({window}) FROM {times} ORDER BY g")


def test_union_by_name_tells_the_twins_of_a_star_apart(pair):
    sql = "SELECT * FROM (SELECT 1 AS a, 2 AS a) s UNION ALL BY NAME SELECT 3 AS a ORDER BY 1"
    assert answer(pair[0], sql) == (["a", "a_1"], comparable([(1, 2), (3, None)]))


def test_nanoseconds_and_unsigned_integers_mean_what_their_likes_do(pair):
    rows = "FROM (SELECT ts::{0} AS a, TIMESTAMP '2027-03-14 01:00'::{0} AS b, id::{1} AS u, id FROM t) s ORDER BY id"
    fields = [f"extract({field} FROM a - b)" for field in ("year", "day", "hour", "second")]
    for item in [*fields, "~u", "-u"]:
        ours = answer(pair[0], f"SELECT {item} {rows.format('TIMESTAMP_NS', 'UINTEGER')}")
        assert ours == answer(pair[1], f"SELECT {item} {rows.format('timestamp', 'int8')}"), item
    for item in ("a + (INTERVAL '1 month' + (a - b))", "to_json(a)"):
        assert answer(pair[0], f"SELECT {item} {rows.format('TIMESTAMP_NS', 'int8')}") == REFUSED


def test_a_parameter_has_one_type_in_all_its_uses(pair):
    for db in pair:
        db.execute("SET TIME ZONE 'America/New_York'")
        db.cursor_factory = psycopg.RawCursor
    for condition, text in REPEATED:
        assert_alike(pair, f"SELECT id FROM t WHERE {condition} ORDER BY id", [text])


def test_an_untyped_parameter_can_be_a_time_and_have_an_interval_added(servers):
    with psycopg.connect(servers[0].address, cursor_factory=psycopg.RawCursor) as db:
        sql = "SELECT now() > $1 AND now() < $1 + INTERVAL '1 day'"
        assert db.execute(sql, ["2000-01-01"]).fetchall() == [(False,)]


def test_mistakes_have_the_same_codes(pair):
    mistakes = ["SELECT nope", "SELECT t.nope FROM t", "SELECT u.id FROM t", "SELECT nope(1)", "SELECT upper(1, 2)", "SELECT id FROM t, t u"]  # fmt: skip
    mistakes += ["SELECT (SELECT id FROM t)", "SELECT id, count(*) FROM t", "SELECT 1::nope", "SET TimeZone = 'Nowhere'"]  # fmt: skip
    for sql in mistakes:
        codes = []
        for db in pair:
            with pytest.raises(psycopg.Error) as error:
                db.execute(sql)
            codes.append(error.value.sqlstate)
        assert codes[0] == codes[1], sql
    assert_alike(pair, "SELECT current_setting('TimeZone')")


def test_doubtful_statements_are_refused_or_answered_alike(pair):
    for sql in DOUBTFUL:
        assert answer(pair[0], sql) in (REFUSED, answer(pair[1], sql)), sql


def test_estimates_are_floats_that_are_right_to_their_precision(pair):
    for bare in ESTIMATED:
        assert answer(pair[0], bare) == REFUSED, bare
        sql = f"SELECT x::float8 FROM ({bare}) q(x)"
        ours, real = ([row[0] for row in db.execute(sql)] for db in pair)
        assert {type(value) for value in ours} <= {float, type(None)}, sql
        nearest = [value if value is None else float(value) for value in real]
        assert ours == pytest.approx(nearest, rel=1e-15, abs=0), sql


@pytest.mark.parametrize(
    "sql, words",
    [
        ("SELECT sqrt(2.0)::text", "Ask for a float"),
        ("SELECT 1e40", "Ask for a float"),
        ("SELECT round(stddev(id), 2) * sqrt(2.0) FROM t", "Ask for a float"),
        ("WITH s AS (SELECT stddev(id) AS d FROM t) SELECT d FROM s UNION ALL SELECT 1", "Ask for a float"),
        ("SELECT (SELECT array_agg(2 * ln(id + 0.5)) FROM t)", "Ask for a float"),
        ("SELECT sum(f4) FROM t", "sum of REALs"),
        ("SELECT ntile(id) OVER (ORDER BY id) FROM t", "same for all rows"),
        ("SELECT ntile((SELECT id)) OVER (ORDER BY id) FROM t", "same for all rows"),
        ("WITH RECURSIVE a AS (SELECT id FROM t), t AS (SELECT 2 AS id) SELECT id FROM a", "a later one"),
        ("SELECT CAST(1.23456 AS\xa0numeric)::text", "plain blank"),
        ("SELECT ARRAY(SELECT DISTINCT unnest(ARRAY[7]) FROM t ORDER BY id)", "sorted by its item"),
        ("UNPIVOT (SELECT 7 AS a) ON a / 2", "between integers"),
    ],
)  # fmt: skip
def test_what_would_differ_from_postgresql_is_refused(pair, sql, words):
    with pytest.raises(psycopg.Error, match=words):
        pair[0].execute(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT stddev(id::float8), sqrt(6.25) * max(f8), 1e300::float8, stddev(id) > 1 FROM t WHERE id < 4",
        "WITH s AS (SELECT stddev(id) AS d, max(f8) AS m FROM t) SELECT m FROM s UNION ALL SELECT 1",
        "SELECT ntile((SELECT 2)) OVER (ORDER BY id) FROM t ORDER BY id",
        "WITH a AS (SELECT max(id) FROM t), t AS (SELECT 2 AS id) SELECT * FROM a, t",
        "SELECT ARRAY(SELECT CASE WHEN n > 2 THEN 0 ELSE n END FROM generate_series(1, 3) n ORDER BY n)",
        "SELECT ARRAY(SELECT abs(abs) FROM generate_series(-2, 1) abs ORDER BY abs DESC LIMIT 3)",
        "SELECT ARRAY(SELECT l[2] FROM (VALUES (ARRAY[1, 9]), (ARRAY[2, 3])) v(l) ORDER BY l)",
        """SELECT (SELECT localtimestamp) > '2020-01-01', "localtimestamp" FROM (SELECT 1 AS "localtimestamp") x""",
        """SELECT current_date > '2020-01-01' FROM (SELECT 1 AS "current_date") x""",
        "SELECT current_setting('default_table_' || 'access_method')",
    ],
)  # fmt: skip
def test_the_neighbours_of_what_is_refused_are_answered_alike(pair, sql):
    assert_alike(pair, sql)


@pytest.mark.parametrize(
    "item",
    [
        "stddev(id) * sqrt(252)",
        "stddev(id) / sqrt(count(*))",
        "max(ln(id::float8 + 1) / ln(2.0))",
        "max((id::float8 + 1) * power(1.05, 2))",
        "max(coalesce(id::float8, 0) * sqrt(2.0))",
        "regr_slope(ln(id + 0.5), id)",
        "max(sin(sqrt(2.0)))",
        "max(sqrt(2.0) * id::real)",
        pytest.param(f"max({' + '.join(['0.5 * id::float8'] * 60)} + sqrt(2.0))", id="60 terms"),
        "percentile_cont(0.5) WITHIN GROUP (ORDER BY sqrt(id + 0.5))",
    ],
)
def test_an_estimate_that_becomes_a_float_in_postgresql_is_answered(pair, item):
    ours, real = (db.execute(f"SELECT {item} FROM t").fetchone()[0] for db in pair)
    assert type(ours) is type(real) is float and ours == pytest.approx(real, rel=1e-13)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT abs(id), max(size) AS id FROM t GROUP BY 1 HAVING abs(id) > 4 ORDER BY 1",
        "SELECT tz::date::text, count(*) FROM t GROUP BY tz::date HAVING tz::date > '2000-01-01' ORDER BY 1",
        "SELECT id::int2, id::text, count(*) FROM t GROUP BY 1, 2 HAVING id::int2 > 2 ORDER BY 1",
    ],
)
def test_having_sees_columns_and_not_the_names_of_items(pair, sql):
    assert answer(pair[0], sql) == answer(pair[1], sql) != REFUSED


def test_a_rounded_estimate_is_postgresqls_number(pair):
    sql = "SELECT round(stddev(size), 2), floor(sqrt(20.0)) FROM t"
    ours, real = (db.execute(sql).fetchone() for db in pair)
    assert list(ours) == [float(value) for value in real]


def test_a_cursor_gives_no_rows_in_a_zone_that_the_session_has_left(pair):
    db = pair[0]
    db.execute("DECLARE c CURSOR WITH HOLD FOR SELECT tz, tz::date FROM t")
    assert len(db.execute("FETCH 2 FROM c").fetchall()) == 2
    db.execute("SET TIME ZONE 'Asia/Tokyo'")
    with pytest.raises(psycopg.NotSupportedError, match="began in the time zone UTC"):
        db.execute("FETCH 2 FROM c")
    db.execute("SET TIME ZONE 'UTC'")
    assert len(db.execute("FETCH ALL FROM c").fetchall()) == ROWS.num_rows - 2


@pytest.mark.parametrize(
    "key", ["(id * 0.25)::numeric(2, 2)", "id::float8", "id * INTERVAL '1 month'"]
)
def test_a_pivot_finds_the_rows_of_keys_that_postgresql_prints_otherwise(pair, key):
    sql = f"PIVOT (SELECT {key} AS k, id FROM generate_series(1, 3) id) q ON k USING max(id)"
    assert pair[0].execute(sql).fetchall() == [(1, 2, 3)]


def test_lambdas_are_not_taken_for_json_keys(pair):
    sql = "SELECT list_transform(['$a', ''], x -> x), list_transform(['/'], lambda x: x)"
    assert pair[0].execute(sql).fetchall() == [(["$a", ""], ["/"])]


def test_untyped_parameters_keep_their_value(pair):
    for condition, text in UNTYPED:
        assert_alike(pair, f"SELECT id FROM t WHERE {condition} ORDER BY id", [text])
    assert answer(pair[0], "SELECT size * %s FROM t", ["0.4"]) == REFUSED


@pytest.mark.parametrize("placeholder", ["%t", "%b", "pasted"])
def test_each_value_that_is_read_finds_its_rows(pair, placeholder):
    for db in pair:
        db.execute("SET TIME ZONE 'Asia/Tokyo'")
        if placeholder == "pasted":
            db.cursor_factory = psycopg.ClientCursor
    mark = placeholder.replace("pasted", "%s")
    for name in list(COLUMNS)[:-3]:
        values = [row[0] for row in pair[0].execute(f"SELECT {name} FROM t WHERE id < 4")]
        assert_alike(pair, f"SELECT id FROM t WHERE {name} = {mark} ORDER BY id", values[:1])
        assert_alike(pair, f"SELECT id FROM t WHERE {name} = ANY({mark}) ORDER BY id", [values])


def test_values_are_spelled_alike(pair):
    sql = "SELECT *, ts - '2027-03-14', px / 8, DATE '0044-03-15 BC', 0.00000012 FROM t WHERE px > 1 OR id = 5 ORDER BY id"
    texts = []
    for db in pair:
        db.execute("SET TIME ZONE 'Asia/Kolkata'")
        result = db.execute(sql).pgresult
        cells = [(r, c) for r in range(result.ntuples) for c in range(result.nfields)]
        texts.append([(result.ftype(c), result.get_value(r, c)) for r, c in cells])
    assert texts[0] == texts[1]


def test_parameters_are_described_alike(pair):
    conditions = [condition.replace("%s", "$1") for condition, _ in UNTYPED]
    conditions += ["true LIMIT $1", "date_trunc($1, ts) < $2", "big + $1 > $2", "ts + $1 > $2"]
    conditions += [condition for condition, _ in REPEATED]
    for condition in conditions:
        types = []
        for db in pair:
            db.pgconn.prepare(b"", f"SELECT px, nums FROM t WHERE {condition}".encode())
            told = db.pgconn.describe_prepared(b"")
            types.append([told.param_type(i) for i in range(told.nparams)])
            types[-1] += [told.ftype(i) for i in range(told.nfields)]
        assert types[0] == types[1] != [], condition


ZONES = ["'UTC+5'", "'GMT-08:00'", "'GMT-05:30'", "-8", "'+09:00'", "5.5", "5.75", "'3'", "'<+03>-03'", "'EST5EDT'"]  # fmt: skip
ZONES += ["INTERVAL '+00:00' HOUR TO MINUTE", "INTERVAL '-08:00' HOUR TO MINUTE", "DEFAULT"]


def test_zones_are_read_alike(pair):
    for zone in ZONES:
        assert_alike(pair, f"SET TIME ZONE {zone}")
        assert_alike(
            pair,
            "SELECT tz::text, tz::date, (tz - INTERVAL '84 years')::text, current_setting('TimeZone') FROM t ORDER BY id",
        )


SESSIONS = [
    ["SET LOCAL TIME ZONE 9"],
    ["SET TIME ZONE 9; SELECT 1 / 0.0"],
    ["BEGIN", "SET LOCAL TIME ZONE 9", "COMMIT"],
    ["BEGIN", "SET TIME ZONE 9", "SET LOCAL TIME ZONE 3", "COMMIT"],
    ["BEGIN", "SET TIME ZONE 9", "ROLLBACK"],
    ["BEGIN", "SET TIME ZONE 1", "SAVEPOINT a", "SET TIME ZONE 2", "SAVEPOINT b", "ROLLBACK TO a", "ROLLBACK TO b", "ROLLBACK TO a", "COMMIT"],
    ["BEGIN", "SAVEPOINT a", "SET TIME ZONE 2", "RELEASE a", "ROLLBACK TO SAVEPOINT a", "COMMIT"],
    ["SAVEPOINT a", "BEGIN READ ONLY", "SELECT 1", "SET TRANSACTION READ WRITE", "ROLLBACK"],
    ["BEGIN", "SELECT 1", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "ROLLBACK"],
    ["SET default_transaction_read_only = true", "BEGIN", "SET LOCAL transaction_isolation = 'REPEATABLE READ'", "COMMIT"],
    ["SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN", "RESET ALL", "COMMIT"],
    ["SET time_zone = 'Asia/Tokyo'", "SET work_mem = '1GB'", "SET search_path = \"$user\", public", "SET NAMES 'utf-8'"],
]  # fmt: skip


@pytest.mark.parametrize("steps", SESSIONS)
def test_settings_follow_transactions_alike(pair, steps):
    names = ["TimeZone", "transaction_isolation", "transaction_read_only"]
    state = "SELECT " + ", ".join(f"current_setting('{name}')" for name in names)
    for step in steps:
        assert answer(pair[0], step) == answer(pair[1], step), step
        for name in names:
            shown = [answer(db, f"SHOW {name}")[1] for db in pair]
            assert shown[0] == shown[1], (step, name)
    assert answer(pair[0], state) == answer(pair[1], state)


def test_a_setting_that_would_change_values_is_refused(pair):
    for setting in ["array_nulls = off", "bytea_output = escape", "DateStyle = German", "extra_float_digits = 0", "IntervalStyle = postgres_verbose", "ROLE other", "search_path = other", "transform_null_equals = on", "TIME ZONE 'UTC+5:45:10'"]:  # fmt: skip
        assert answer(pair[0], f"SET {setting}") == REFUSED, setting


def test_now_is_the_start_of_the_transaction(pair):
    with pair[0].transaction():
        first = answer(pair[0], "SELECT now()")
        assert answer(pair[0], "SELECT now()") == first
    assert answer(pair[0], "SELECT now()") != first


def test_integers_divide_as_a_setting_says(pair, shared_cluster):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="a // b.*lacuna.integer_division"):
        pair[0].execute("SELECT 7 / 2")
    assert pair[0].execute("SELECT 7 // 2").fetchone() == (3,)
    pair[0].execute("SET lacuna.integer_division = whole")
    assert_alike(
        pair, "SELECT size / 2, sum(size) OVER () / 3, sum(big) OVER () / 7 FROM t ORDER BY id"
    )
    assert answer(pair[0], "SELECT 1 / size FROM t") == REFUSED
    with (
        postgres_for(shared_cluster.host, "--integer-division=fractional") as server,
        psycopg.connect(server.address) as db,
    ):
        assert db.execute("RESET ALL").execute("SELECT 7 / 2").fetchone() == (3.5,)


def test_other_front_ends_keep_their_dialect(servers, shared_cluster):
    sql = "SELECT 7 / 2, 'ab' ~ 'a', '1.23456'::NUMERIC::TEXT, (SELECT id FROM t ORDER BY px DESC LIMIT 1)"
    assert [list(row) for row in shared_cluster.host.rows(sql)] == [[3.5, False, "1.235", 3]]


def test_lacunas_additions_keep_working(pair):
    db = pair[0]
    db.execute("SET TIME ZONE 'America/New_York'")
    asof = "SELECT a.id, b.id FROM t a ASOF JOIN t b ON a.tz > b.tz AND a.tz - b.tz < INTERVAL 12 HOUR WHERE a.id < 4 ORDER BY 1"
    for sql, rows in {
        asof: [(2, 1), (3, 2)],
        "SELECT count(*) FROM t AT (VERSION => 1) WHERE regexp_matches(sym, 'H7')": [(2,)],
        "SELECT ok, arg_max(id, px) FROM t WHERE ok GROUP BY ALL": [(True, 3)],
        "FROM t SELECT COLUMNS('^(id|size)$') * 2 QUALIFY row_number() OVER (ORDER BY id) = 1": [(2, 14)],
        "PIVOT (FROM t SELECT ok, size WHERE id < 4) ON ok USING sum(size)": [(100, 108)],
        "SELECT list_transform([1, 2], x -> x * 1.5), {'a': 1}.a, '[1,2]'::INT[]": [([Decimal("1.5"), 3], 1, [1, 2])],
        "SELECT q.n FROM (SELECT 1 AS n) p, (SELECT id AS n FROM t WHERE n = 2) q": [(2,)],
        "SELECT * FROM (SELECT size, id FROM t WHERE id = 2) a ASOF JOIN (SELECT 1 AS id) b USING (id)": [(100, 2)],
        "WITH s AS (SELECT COLUMNS('^(size|id)$'), 3 AS n FROM t) SELECT * FROM s JOIN (SELECT 7 AS size) u USING (size)": [(7, 1, 3)],
        "SELECT list_transform(['[1]'::JSON], j -> j->>0), list_reduce([1, 2], (a, b) -> a + b), ([1]).list_apply(x -> -x), [0] <-> [2]": [(["1"], 3, [-1], 2)],
        "SELECT list_transform([1], (x -> x + 1)), list_reduce([1, 2], ((a, b) -> a + b))": [([2], 3)],
        "SELECT json_tree.key, * FROM (SELECT 1 AS id) a JOIN json_tree('1') USING (id)": [],
        "SELECT COLUMNS(c -> c = 'id') FROM t WHERE id = 1": [(1,)],
        "SELECT list_distinct(list_transform(range(500), x -> substr('ab', floor(random() * 2)::INT, 2))).list_sort()": [(["a", "ab"],)],
        "SELECT * FROM query_table('t') JOIN query_table('t') USING (id) WHERE id < 0": [],
        "SELECT * FROM (SELECT 1 AS n) a JOIN (SELECT 1 AS m) b ON true JOIN (SELECT 1 AS n) c USING (n), range(a.n) r": [(1, 1, 0)],
        "SELECT * FROM (SELECT 1 AS id) a JOIN (SELECT unnest({'x': 5, 'y': 6}), 1 AS id) b USING (id)": [(1, 5, 6)],
        "SELECT * FROM (SELECT 'A' AS s, 5 AS n) a ASOF RIGHT JOIN (VALUES ('A', 3), ('B', 4)) b (s, n) USING (s, n) JOIN (VALUES ('A'), ('B')) c (s) USING (s) ORDER BY 1": [("A", 3), ("B", 4)],
        "SELECT * FROM (VALUES ('A', 5), ('C', 1)) a (s, n) ASOF FULL JOIN (VALUES ('A', 3), ('B', 4)) b (s, n) USING (s, n) NATURAL JOIN (SELECT 0 AS z, unnest(['A', 'B', 'C']) AS s) c ORDER BY 1": [("A", 5, 0), ("B", 4, 0), ("C", 1, 0)],
        "SELECT list_transform([1], t -> t + 1) FROM t LIMIT 1": [([2],)],
        "SELECT b.id FROM t a ASOF JOIN t b ON b.tz BETWEEN a.tz - INTERVAL '1 day' AND a.tz WHERE a.id = 4": [(4,)],
        "SELECT count(*) FROM t WHERE tz > (SELECT max(tz) FROM t) - INTERVAL '1 day'": [(3,)],
        "SELECT unnest(generate_series(1, 2)), ('{\"a\": 2}'::JSON -> 'a')::INT": [(1, 2), (2, 2)],
        "SELECT TIMESTAMP '2027-01-05 00:00:00.000000001' + INTERVAL '1 ns'": [("2027-01-05 00:00:00.000000002",)],
    }.items():  # fmt: skip
        assert db.execute(sql).fetchall() == rows, sql
    for sql in ("DESCRIBE t", "SUMMARIZE t", "EXPLAIN SELECT px / 2 FROM t", "SHOW TABLES"):
        assert db.execute(sql).fetchall(), sql


COPIES = [
    "t TO STDOUT", "t TO STDOUT WITH BINARY", "t (sym, id) TO STDOUT WITH CSV HEADER", "(SELECT * FROM t WHERE false) TO STDOUT (FORMAT binary)",
    "public.t TO STDOUT (FORMAT csv, HEADER true, DELIMITER E'\\t', NULL 'none', FORCE_QUOTE *, QUOTE '''', ESCAPE '\\')",
    "(SELECT sym, px > '100.255' AS dear FROM t ORDER BY id) TO STDOUT DELIMITER AS '_' NULL AS ''",
    "(SELECT g FROM generate_series(1, 100000::int8) g) TO STDOUT (FORMAT 'binary')",
]  # fmt: skip


@pytest.mark.parametrize("rest", COPIES)
def test_copy_sends_the_same_messages(pair, rest):
    sent = []
    for db in pair:
        with db.cursor() as cursor:
            with cursor.copy(f"COPY {rest}") as copy:
                sent.append([bytes(message) for message in copy])
            sent[-1].append(cursor.rowcount)
    assert sent[0] == sent[1]


def printed(*argv):
    done = subprocess.run(argv, capture_output=True, text=True)
    assert done.returncode == 0 and done.stdout, done.stderr
    return done.stdout.splitlines()


@pytest.mark.skipif(not DRIVERS_PYTHON.exists(), reason="needs `make lakes`")
@pytest.mark.parametrize("driver", ["asyncpg", "psycopg2", "sqlalchemy", "sqlalchemy_on_asyncpg", "adbc"])  # fmt: skip
def test_other_drivers_get_the_same(servers, driver):
    script = Path(__file__).with_name("postgres_drivers.py")
    ours, real = (printed(DRIVERS_PYTHON, script, driver, server.folder) for server in servers)
    assert ours == real


@pytest.mark.skipif(not SQLALCHEMY_PYTHON.exists(), reason="needs `make lakes`")
def test_sqlalchemy_2_1_reflects_the_same(servers):
    script = Path(__file__).with_name("postgres_drivers.py")
    ours, real = (printed(SQLALCHEMY_PYTHON, script, "reflection", one.folder) for one in servers)
    assert ours == real


@pytest.mark.skipif(not JDBC_DRIVER.exists() or not shutil.which("java"), reason="needs a JDK and libpostgresql-jdbc-java")  # fmt: skip
@pytest.mark.parametrize("mode", ["extended", "simple"])
def test_jdbc_gets_the_same(servers, mode):
    source = Path(__file__).with_name("PostgresAlike.java")
    url = "jdbc:postgresql://127.0.0.1:{}/lacuna?user=me&password=secret&preferQueryMode=" + mode
    ours, real = (printed("java", "-cp", JDBC_DRIVER, source, url.format(s.port)) for s in servers)
    assert ours == real


def test_spans_of_nanoseconds_have_postgresqls_fields(pair):
    def both(value):
        spans = "VALUES ('2027-01-01', '2027-01-01 20:00'), ('2027-01-02', '2027-01-03 08:00')"
        sql = f"SELECT {value} AS v FROM (SELECT a::@, b::@ FROM ({spans}) s(a, b)) s(a, b) ORDER BY 1"
        kinds = zip(pair, ("timestamp_ns", "timestamp"), strict=True)
        return [answer(db, sql.replace("@", kind)) for db, kind in kinds]

    for span in (
        "b - a",
        "(b - a)::interval",
        "greatest(b - a, a - b)",
        "sum(b::timestamp - a::timestamp)",
    ):
        for value in (f"extract(hour FROM {span})", f"date_trunc('day', {span})"):
            ours, real = both(value)
            assert ours == real != REFUSED, value
    for span in ("sum(b - a)", "(b - a) * 2", "(b - a) - interval '9 hours'"):
        ours, real = both(f"extract(epoch FROM {span})")
        assert ours == real != REFUSED, span


def test_a_window_joins_texts_as_an_aggregate_does(pair):
    assert_alike(pair, "SELECT string_agg(id::text, NULL) OVER (ORDER BY id) FROM t ORDER BY id")


def test_long_sql_means_what_short_sql_does(pair):
    assert_alike(pair, f"SELECT current_user, current_schema, length('{'x' * 70_000}')")
    assert (
        answer(pair[0], "SELECT 1 WHERE '' IN (" + "(current_user), " * 20_000 + "'')") == REFUSED
    )


def test_try_cast_gives_what_cast_does_or_is_refused(pair):
    for kind in ("float", "numeric(20, 5)"):
        tried, cast = (
            f"SELECT {way}('16777217.25' AS {kind}) AS v" for way in ("TRY_CAST", "CAST")
        )
        assert answer(pair[0], tried) == answer(pair[1], cast)
    for kind in ("numeric", "varchar(2)"):
        assert answer(pair[0], f"SELECT TRY_CAST('1.23456' AS {kind})") == REFUSED


def test_a_time_and_a_span_are_not_joined_as_texts(pair):
    assert answer(pair[0], "SELECT '2027-01-05'::timestamp_ns || interval '5 s'") == REFUSED


def test_a_parameter_has_the_type_of_its_first_use(pair):
    def described(db):
        db.pgconn.prepare(b"", b"SELECT 10::float8 * $1, $1::bigint")
        kind = db.pgconn.describe_prepared(b"").param_type(0)
        result = db.pgconn.exec_params(b"SELECT $1::int + 0.5, $1", [b"02"])
        return kind, result.ftype(1), result.get_value(0, 1)

    assert described(pair[0]) == described(pair[1])


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT $1::bigint, v FROM (SELECT 10::float8 * $1 AS v) s",
        "SELECT 10::float8 * $1, v FROM (SELECT $1::smallint AS v) s",
        "WITH s AS (SELECT 10::float8 * $1 AS v) SELECT $1::bigint, v FROM s",
        "SELECT $1::int FROM t JOIN t AS u ON u.id::float8 > $1",
        "SELECT $1::int2, $2::int4, $3::int8, $4::int[]",
        "SELECT attname FROM pg_attribute WHERE attnum = $1::int2 LIMIT $2::int",
    ],
)
def test_and_postgresql_reads_from_first(pair, sql):
    def described(db):
        db.pgconn.prepare(b"", sql.encode())
        found = db.pgconn.describe_prepared(b"")
        return list(map(found.param_type, range(found.nparams)))

    assert described(pair[0]) == described(pair[1]) != []


def test_a_rollback_to_a_savepoint_closes_the_cursors_since(pair):
    declare = "DECLARE {} CURSOR FOR SELECT id FROM t ORDER BY id".format
    steps = ["BEGIN", declare("early"), "SAVEPOINT a", "SAVEPOINT b", declare("c"), "RELEASE b"]
    for sql in [*steps, "ROLLBACK TO a", "FETCH 1 FROM early", declare("c"), "ROLLBACK TO a"]:
        assert_alike(pair, sql)
    assert answer(pair[0], "FETCH 1 FROM c") == REFUSED


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
def test_a_cursor_ends_with_its_transaction_though_the_message_goes_on(pair, end):
    declare = "DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id"
    for sql in ("BEGIN", declare, "FETCH 1 FROM c", f"{end}; BEGIN", declare, "FETCH 1 FROM c"):
        assert_alike(pair, sql)


@pytest.mark.parametrize(
    ("call", "other"),
    [
        ("to_char(@, 'YYYY-MM-DD')", "strftime(@, '%Y-%m-%d')"),
        ("to_date('2027-01-05', 'YYYY-MM-DD')", "strptime('2027-01-05', '%Y-%m-%d')::date"),
        (
            "date_bin('5 minutes', @, '2027-01-01')",
            "time_bucket(INTERVAL '5 minutes', @, TIMESTAMP '2027-01-01')",
        ),
        ("width_bucket(3.5, 0, 10, 5)", "floor((3.5 - 0)::float8 / (10 - 0) * 5)::int + 1"),
    ],
)
def test_a_missing_function_gets_advice_that_works(pair, call, other):
    sql = [
        f"SELECT {one} AS v".replace("@", "TIMESTAMP '2027-01-05 09:33'") for one in (call, other)
    ]
    with pytest.raises(psycopg.errors.UndefinedFunction, match=other.partition("(")[0]):
        pair[0].execute(sql[0])
    assert answer(pair[0], sql[1]) == answer(pair[1], sql[0])


@pytest.mark.parametrize("key", ["g * 0.01", "g + 9007199254740992"])
def test_an_untyped_offset_of_a_range_is_exact(pair, key):
    frame = f"ORDER BY {key} RANGE BETWEEN %s PRECEDING AND '1' FOLLOWING"
    assert_alike(
        pair, f"SELECT count(*) OVER ({frame}) FROM generate_series(0, 999) g ORDER BY g", ["2"]
    )


SPELT = "(SELECT 1.50::numeric(9, 2) p, NULL::numeric(9, 2) n, 2 i, 2::float8 f, 'a' t) s"


def statements_of(items):
    return [
        f"SELECT {item}" if " FROM " in item else f"SELECT {item} FROM {SPELT}"
        for line in items.strip().splitlines()
        for item in line.split("¦")
    ]


def test_text_that_postgresql_would_spell_otherwise_is_refused(pair):
    for sql in statements_of("""
        coalesce(n, 0)::text ¦ 'x' || coalesce(n, '1') ¦ concat(greatest(p, 2)) ¦ max(coalesce(n, 0) + 1)::text
        length((CASE WHEN i = 2 THEN 1 ELSE p END)::text) ¦ (lag(p, 1, 0) OVER ())::text ¦ (SELECT coalesce(n, 0))::text
        count(*) FROM (VALUES (1.5), (1.25)) v (x) WHERE x::text = '1.5' ¦ (SELECT x::text) FROM (VALUES (1.5), (1.25)) v (x)
        x::text FROM (WITH c AS MATERIALIZED (SELECT 1 x UNION ALL SELECT 1.5) SELECT * FROM c) v
        array_to_string(ARRAY[1, 1.5], ',') ¦ x::text FROM unnest(ARRAY[1, 1.5]) x ¦ unnest('{1,1.5}'::numeric[])::text
        x::text FROM t, unnest(ARRAY[id, 1.5]) x ¦ string_agg(coalesce(n, 0)::text, ',')
        json_build_object('a', 1)::text ¦ 'x' || json_build_array(1, 2) ¦ to_json(f)::text ¦ md5(row_to_json(s)::text)
        json_build_object('a', f) ->> 'a' ¦ row_to_json(s) ->> 'p' ¦ json_build_array(json_build_array(1, 2)) ->> 0
    """):
        pair[1].execute(sql)
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="PostgreSQL's text for this"):
            pair[0].execute(sql)


def test_text_whose_spelling_is_sure_is_answered(pair):
    for sql in statements_of("""
        round(coalesce(n, 0), 2)::text ¦ coalesce(n, 0)::numeric(9, 2)::text ¦ coalesce(n, 0)::numeric(12, 3)::text
        coalesce(n, 0.00)::text ¦ coalesce(n, 0::numeric(9, 2))::text ¦ coalesce(n, '1.00')::text ¦ nullif(p, 0)::text
        (p + 1)::text ¦ (p * 1.5)::text ¦ (p % 1)::text ¦ (coalesce(n, 0) + p)::text ¦ coalesce(n, 0)::int::text
        CASE WHEN coalesce(n, 0) > 1 THEN 'a' ELSE 'b' END ¦ string_agg(t, ',' ORDER BY coalesce(n, 0))
        x::text FROM (VALUES (1::numeric(5, 2)), (2.5::numeric(5, 2))) v (x) ¦ coalesce(n, 0), ARRAY[1, 1.5]
        row_to_json(s) ->> 't' ¦ json_build_object('a', json_build_object('b', i)) -> 'a' ->> 'b'
        to_json(ARRAY[1, 2])::text ¦ json_build_object('a', f), row_to_json(s) -> 't'
    """):
        assert_alike(pair, sql)


def test_nullif_gives_untyped_text_the_type_of_its_other_argument(pair):
    for other in ("f", "i", "p", "t", "'8'", "NULL"):
        sql = f"SELECT nullif(%s, {other}) AS a, nullif('9', {other}) < '10' AS b FROM {SPELT}"
        assert_alike(pair, sql, ["9"])
    assert_alike(pair, "SELECT nullif(%s, day) FROM t ORDER BY id", ["2027-1-5"])


@pytest.mark.parametrize(
    ("sql", "is_refused"),
    [
        ("SELECT (a + coalesce(b - a, INTERVAL '1 year'))::date FROM times", True),
        ("SELECT (a + CASE WHEN b IS NULL THEN INTERVAL '1 month' ELSE b - a END)::date FROM times", True),
        ("SELECT (a + greatest(b - a, INTERVAL '1 month'))::date FROM times", True),
        ("SELECT (a + lag(b - a, 1, INTERVAL '1 month') OVER ())::date FROM times", True),
        ("SELECT max(a + d)::date FROM times, (SELECT b - a AS d FROM times UNION ALL SELECT INTERVAL '1 month') u", True),
        ("SELECT (a + coalesce(b - a, '1 month'))::date FROM times", True),
        ("SELECT (a + ((a - a) + '1 month'))::date FROM times", True),
        ("SELECT (a + (coalesce(CASE WHEN b > a THEN ARRAY[b - a] END, ARRAY[INTERVAL '1 month']))[1])::date FROM times", True),
        ("SELECT max(a + d[1])::date FROM times, (SELECT ARRAY[b - a] AS d FROM times UNION ALL SELECT ARRAY[INTERVAL '1 month']) u", True),
        ("SELECT (a + (ARRAY[b - a] || '{1 month}')[2])::date FROM times", True),
        ("SELECT (a + (ARRAY[b - a, INTERVAL '3 days'])[2])::date FROM times", False),
        ("SELECT (a + (ARRAY[b - a] || ARRAY[INTERVAL '3 days'])[2])::date FROM times", False),
        ("SELECT array_length(coalesce(array_agg(b - a), '{}'::interval[]), 1) FROM times", False),
        ("SELECT array_length(coalesce(array_agg(b - a), '{}'), 1) FROM times", False),
        ("SELECT (a + coalesce(b - a, '3 days'))::date FROM times", False),
        ("SELECT (a + coalesce(b - a, INTERVAL '3 days'))::date FROM times", False),
        ("SELECT a - a < INTERVAL '1 month', a - a IN (INTERVAL '1 month', '2 months') FROM times", False),
    ],
)  # fmt: skip
def test_a_month_does_not_become_30_days_beside_nanoseconds(pair, sql, is_refused):
    times = "WITH times AS (SELECT '2024-01-05'::{0} a, NULL::{0} b) "
    kinds = zip(pair, ("TIMESTAMP_NS", "timestamp"), strict=True)
    ours, real = (answer(db, times.format(kind) + sql) for db, kind in kinds)
    assert real != REFUSED and ours == (REFUSED if is_refused else real)


@pytest.mark.parametrize(
    ("value", "stated"),
    [
        ("coalesce(1234567.89, 0::real)::float8", 1234567.875),
        ("coalesce(9007199254740993, 0::float8)::int8", 2**53),
        ("9007199254740993 = 9007199254740992::float8", True),
        ("(16777216::real + 1::real)::float8", 2.0**24),
        ("'612345.01' = 612345::real", True),
    ],
)
def test_floats_round_where_the_manual_says_and_as_in_postgresql(pair, value, stated):
    assert [db.execute(f"SELECT {value}").fetchall() for db in pair] == [[(stated,)]] * 2


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT a + (b - a)::interval, ((b - a) * 2)::interval > '0' FROM times",
        "SELECT a + d::interval, d > '0' FROM (SELECT a, b - a AS d FROM times) s",
        "SELECT a + d, extract(day FROM d) FROM (SELECT a, (b - a)::interval AS d FROM times) s",
        "SELECT a + ((b - a) / 2)::interval, true FROM times",
        "SELECT a + ((b + INTERVAL '23 hours' - a) / 2)::interval, true FROM times",
        "SELECT a + extract(hour FROM b) * INTERVAL '1 hour', ((b - a) * 2)::interval > '0' FROM times",
        "SELECT min(a) + INTERVAL '1 day', avg(b - a)::interval > '0' FROM times",
        "SELECT a + INTERVAL '1 day', d > '0' FROM times, (SELECT sum(b - a)::interval AS d FROM times) s",
    ],
)
def test_days_that_are_known_are_added_beside_a_cast_of_nanoseconds(pair, sql):
    whole = "WITH times AS (SELECT TIMESTAMPTZ '2027-03-13 15:00Z'::{0} a, TIMESTAMPTZ '2027-03-15 15:00Z'::{0} b) SELECT x::timestamptz::text, y FROM ({1}) r(x, y)"
    assert_alike(pair, "SET TIME ZONE 'America/New_York'")
    kinds = zip(pair, ("TIMESTAMPTZ_NS", "timestamptz"), strict=True)
    ours, real = (answer(db, whole.format(kind, sql)) for db, kind in kinds)
    assert ours == real != REFUSED


@pytest.mark.parametrize("items", ["0.1", "0.1, 0.2", "0.1, cost", "cost, 0.1, 0.2"])
def test_constants_in_a_list_become_reals_only_if_there_are_two(pair, items):
    assert_alike(pair, f"SELECT px IN ({items}) AS x FROM (SELECT 0.1::real AS px, 5.25 AS cost) s")
