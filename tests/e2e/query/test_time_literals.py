"""Times keep their zone and their digits wherever they are written, and whatever they meet."""

import pytest

from support.sql import QueryFailed, ask, rows_of

OPEN = 1_799_159_400 * 10**9  # 2027-01-05 09:30 in New York
TICKS = """(SELECT 'A' AS sym, ts::TIMESTAMPTZ_NS AS ts, price::DOUBLE AS price FROM (VALUES
    ('2027-01-05 04:30', 1), ('2027-01-05 09:30', 2), ('2027-01-05 09:30:00.000000900', 3)) v(ts, price))"""


def rows(cluster, sql):
    return rows_of(ask(cluster.host, sql, time_zone="America/New_York"))


def test_a_macros_default(shared_cluster, tmp_path):
    (tmp_path / "times.sql").write_text("""
        CREATE MACRO local_time(t := TIMESTAMPTZ '2027-01-05 09:30') AS epoch_ns(t);
        CREATE MACRO fine(t := TIMESTAMPTZ '2027-01-05 14:30:00.000000600+00') AS TABLE SELECT epoch_ns(t);
        CREATE MACRO listed(t := [TIMESTAMP '2027-01-05 14:30:00+00']) AS hour(t[1]);
        CREATE MACRO brief(d := INTERVAL '1.5 microseconds') AS d = to_nanoseconds(1500);
    """)
    shared_cluster.host.run("define", tmp_path / "times.sql")
    sql = "SELECT local_time(), (FROM fine()), listed(), brief()"
    assert rows(shared_cluster, sql) == [[OPEN, OPEN + 600, 9, True]]


@pytest.mark.parametrize("others", [0, 30])  # The engine plans a long list in another way.
def test_the_list_of_a_pivot(shared_cluster, others):
    later = "".join(f", DATE '2028-01-{day + 1}'" for day in range(others))
    for times, prices in {
        "TIMESTAMPTZ '2027-01-05 09:30', TIMESTAMPTZ '2027-01-05 09:30:00+00'": [2, 1],
        "TIMESTAMPTZ '2027-01-05 09:30:00.000000900', TIMESTAMP '2027-01-05 04:30'": [3, 1],
        "'2027-01-05 09:30:00.000000900', '2027-01-05 09:30'": [3, 2],
    }.items():
        sql = f"PIVOT {TICKS} ON ts IN ({times}{later}) USING max(price) GROUP BY sym"
        assert rows(shared_cluster, sql) == [["A", *prices, *[None] * others]], sql


def test_a_pivot_compares_values_and_names_columns_by_them(shared_cluster):
    sql = f"FROM {TICKS} PIVOT (count(*) FOR (sym, price) IN ((A, 1), ('A', 2.00) AS two, (B, 3)) GROUP BY sym)"
    assert ask(shared_cluster.host, sql).to_pylist() == [{"sym": "A", "A_1": 1, "two": 1, "B_3": 0}]


@pytest.mark.parametrize(
    ("key", "listed"),
    [
        ("2", "'2.4', '2'"),
        ("2.45", "'2.449', '2.450'"),
        ("0.1::FLOAT", "'0.2', '0.1'"),
        ("true", "'0', '1'"),
    ],
)
def test_a_pivot_does_not_round_text_in_its_list(shared_cluster, key, listed):
    assert shared_cluster.host.rows(f"PIVOT (SELECT {key} AS n) ON n IN ({listed})") == [[0, 1]]


def test_a_pivot_on_intervals_prefers_the_same_one_to_an_equal_one(shared_cluster):
    spans = "unnest([INTERVAL 1 MONTH, INTERVAL 30 DAY, INTERVAL 30 DAY, INTERVAL 1 DAY]) t(span)"
    sql = f"PIVOT {spans} ON span IN (INTERVAL '1 month', INTERVAL '30 days', '24 hours')"
    assert rows(shared_cluster, sql) == [[1, 2, 1]]


@pytest.mark.parametrize("zoned", ["TIMESTAMPTZ", "TIMESTAMPTZ_NS"])
def test_local_nanoseconds_and_instants_compare_as_instants(shared_cluster, zoned):
    # The clocks go back between the two quotes.
    tables = f"""WITH t AS (SELECT '2026-11-01 02:05'::TIMESTAMP_NS AS ts),
        q AS (SELECT ts::{zoned} AS ts, bid FROM (VALUES ('2026-11-01 05:50:00Z', 1), ('2026-11-01 06:10:00Z', 2)) v(ts, bid))"""
    for sql, right in {
        "SELECT bid FROM t ASOF JOIN q ON t.ts >= q.ts": [[2]],
        "SELECT bid FROM t ASOF JOIN q ON q.ts <= t.ts": [[2]],
        "SELECT count(*) % 2 FROM q WHERE '2026-11-01 01:30'::TIMESTAMP_NS <= ts": [[0]],
        "SELECT bid FROM (SELECT ts, 3 AS bid FROM t UNION ALL FROM q) ORDER BY ts": [[1], [2], [3]],
        "SELECT DISTINCT typeof(coalesce(t.ts, q.ts)), typeof([q.ts, t.ts][1]) FROM t, q": [["TIMESTAMPTZ_NS"] * 2],
    }.items():  # fmt: skip
        assert rows(shared_cluster, f"{tables} {sql}") == right, sql


DAYS = "(VALUES (DATE '2027-01-05', '2027-01-05 10:00:00.0000019'), ('2027-01-06', '2027-01-06')) t(day, text)"


def test_quoted_text_beside_a_date_keeps_its_time_of_day(shared_cluster):
    for test, right in {
        "day >= '2027-01-05 12:00'": [False, True],
        "day IN ('2027-01-05 00:00', '2027-01-06 01:00')": [True, False],
        "day BETWEEN '2027-01-05 00:00:00.000000001' AND '2027-02-01'": [False, True],
        "DATE '9999-12-31' >= '9999-12-31 10:00'": [False, False],
        "day::TIMESTAMP_S < '2027-01-05 00:00:00.25'": [True, False],
        "day >= '2027-01-05 12:00'::DATE AND day >= DATE '2027-01-05 12:00'": [True, True],
        "day = date(coalesce(text, text)) AND day >= date((SELECT '2027-01-05 12:00'))": [
            True,
            True,
        ],
        "len(list_filter([day], x -> x >= '2027-01-05 12:00'))": [0, 1],
        "[[x >= '2027-01-05 00:00:00.000000001' FOR x IN y] FOR y IN [[day::TIMESTAMP]]][1][1]": [
            False,
            True,
        ],
        "'2027-01-05 12:00' IN [day] OR list_contains([day], '2027-01-06 00:00')": [False, True],
        "list_position([day::TIMESTAMP], '2027-01-05 00:00:00.000000001')": [None, None],
        "MAP {day: 1}['2027-01-05 12:00']": [None, None],
        "MAP {day: 1}['2027-01-06 00:00']": [None, 1],
        "MAP {day::TIMESTAMP: 1}['2027-01-05 00:00:00.000000001']": [None, None],
        "'2027-01-05 12:00' IN MAP {day: 1}": [False, False],
        "map_extract(MAP {day: 1}, '2027-01-05 12:00') || element_at(MAP {day: 1}, '2027-01-05 12:00')": [
            [],
            [],
        ],
        "map_contains(MAP {DATE '2027-01-05': 1}, '2027-01-05 12:00')": [False, False],
    }.items():
        assert rows(shared_cluster, f"SELECT {test} FROM {DAYS}") == [[each] for each in right], (
            test
        )


def test_date_cuts_a_parameter(shared_cluster):
    sql = f"SELECT day = date(?) FROM {DAYS}"
    assert rows_of(ask(shared_cluster.host, sql, params=["2027-01-05 12:00"])) == [[True], [False]]


def test_a_lambda_treats_times_as_the_query_does(shared_cluster):
    sql = f"SELECT [x::JSON FOR x IN [ts]] = [ts::JSON] FROM {TICKS}"
    assert rows(shared_cluster, sql) == [[True]] * 3
    for test in ("[x = text FOR x IN [day]]", "[x = day FOR x IN [text]]"):
        with pytest.raises(QueryFailed, match="is finer than"):
            rows(shared_cluster, f"SELECT {test} FROM {DAYS}")
    assert (
        rows(shared_cluster, f"SELECT [x::DATE = day FOR x IN [text]] FROM {DAYS}")
        == [[[True]]] * 2
    )


@pytest.mark.parametrize(
    ("keys", "listed", "counts"),
    [
        ("['b', 'a', 'b', 'B', NULL]", "'b', 'c', 'a'", [2, 0, 1]),
        ("['b' COLLATE nocase, 'B', 'A', 'x']", "'b', 'c', 'a'", [2, 0, 1]),
        ("['b', NULL]", "NULL, 'b'", [1, 1]),
        ("[2, -1, 2, 7, NULL]", "2, '-1', 3", [2, 1, 0]),
        ("[2, -1, 2]", "'02', -1.0, 3", [2, 1, 0]),
        ("[2e0, -1, 2]", "2, -1, 3", [2, 1, 0]),
        ("[DATE '2027-01-05', '2027-01-06']", "'2027-01-06', DATE '2027-01-05', '2027-01-07'", [1, 1, 0]),
        ("[TIMESTAMP '2027-01-05']", "'2027-01-06', DATE '2027-01-05'", [0, 1]),
    ],
)  # fmt: skip
def test_a_pivot_finds_each_key_in_its_list(shared_cluster, keys, listed, counts):
    sql = f"PIVOT (SELECT unnest({keys}) AS k) ON k IN ({listed}) USING count(*)"
    assert rows(shared_cluster, sql) == [counts]


@pytest.mark.parametrize("kind", ["DATE", "TIMESTAMP", "TIMESTAMPTZ"])
def test_a_column_of_text_is_cut_only_by_a_cast_that_is_written(shared_cluster, kind):
    join = f"SELECT count(*) FROM (SELECT text::{kind} AS time FROM {DAYS}) JOIN {DAYS} ON time = "
    assert rows(shared_cluster, f"{join} text::{kind}") == [[2]]
    assert rows(shared_cluster, f"{join} text[:10]") == [[2 if kind == "DATE" else 1]]
    if kind == "DATE":
        for blank in ("  ", "\t", "\r\n"):
            assert rows(shared_cluster, f"{join} '{blank}' || text[:10] || '{blank}'") == [[2]]
    with pytest.raises(QueryFailed, match="is finer than"):
        rows(shared_cluster, f"{join} text")


def test_a_literal_duration_has_the_fields_of_any_other(shared_cluster):
    sql = "SELECT extract(day FROM DURATION '36:00:00'), extract(hour FROM DURATION '36:00:00')"
    assert rows(shared_cluster, sql) == [[1, 12]]


def test_an_interval_keeps_the_fraction_of_its_count(shared_cluster, tmp_path):
    (tmp_path / "hours.sql").write_text("CREATE MACRO so_many_hours(n) AS INTERVAL (n) HOUR;")
    shared_cluster.host.run("define", tmp_path / "hours.sql")
    for interval, right in {
        "INTERVAL (x) HOUR": "06:30:00",
        "so_many_hours(x)": "06:30:00",
        "INTERVAL (-x) MINUTE": "-00:06:30",
        "INTERVAL '0.5' DAY": "12:00:00",
        "INTERVAL (1.5) YEAR": "1 year 6 months",
        "INTERVAL (x * 2) DAY": "13 days",
        "INTERVAL (trunc(x)) HOUR": "06:00:00",
        "to_hours(trunc(x::DOUBLE)::BIGINT)": "06:00:00",
    }.items():
        sql = f"SELECT ({interval})::VARCHAR FROM (SELECT 6.5 AS x)"
        assert shared_cluster.host.rows(sql) == [[right]], interval


@pytest.mark.parametrize("kind", ["INTERVAL", "DURATION"])
@pytest.mark.parametrize("text", ["1 12:00:00", "2024-03-10", "1-2", "3 4 hours", "--5 s"])
def test_a_number_without_a_unit_is_not_taken_for_seconds_before_more(shared_cluster, kind, text):
    with pytest.raises(QueryFailed, match="Conversion Error"):
        rows(shared_cluster, f"SELECT '{text}'::{kind}")


def test_a_last_number_without_a_unit_is_seconds(shared_cluster):
    spans = ", ".join(f"epoch('{text}'::DURATION)" for text in ("7", "-1.5 ", "1 minute 5"))
    assert rows(shared_cluster, f"SELECT {spans}") == [[7, -1.5, 65]]


@pytest.mark.parametrize(
    ("sql", "right"),
    [
        ("SELECT s FROM t UNION ALL SELECT d FROM t", [["007"], ["00:00:01"]]),
        ("SELECT [d] FROM t UNION ALL SELECT ['total']", [[["00:00:01"]], [["total"]]]),
        ("SELECT s AS x FROM t UNION ALL BY NAME SELECT d AS x FROM t", [["007"], ["00:00:01"]]),
        ("SELECT coalesce(s, d) FROM t", None),
        ("SELECT [s, d] FROM t", None),
        ("UNPIVOT t ON s, d", None),
        ("SELECT d = '1 s'::TEXT, d < '2 s', coalesce(d, '0 s') = d FROM t", [[True] * 3]),
        ("SELECT (1, d) IN ((1, '1 s')), [d] = ['1 s'], d IN ('1 s', '2 s') FROM t", [[True] * 3]),
    ],
)
@pytest.mark.parametrize("kind", ["INTERVAL", "DURATION"])
def test_text_beside_a_span_stays_text(shared_cluster, kind, sql, right):
    sql = f"WITH t AS (SELECT '007' AS s, '1 s'::{kind} AS d) FROM ({sql})"
    if right is None:
        with pytest.raises(QueryFailed, match="Binder Error"):
            rows(shared_cluster, sql)
    else:
        assert rows(shared_cluster, sql) == right


@pytest.mark.parametrize(
    ("first", "finer", "digits"),
    [
        ("'2024-01-02'::TIMESTAMP", "'2024-01-01 00:00:00.{}'::TIMESTAMP_NS", "000000001"),
        ("'2024-01-02'::TIMESTAMPTZ", "'2024-01-01 00:00:00.{}'::TIMESTAMPTZ_NS", "000000001"),
        ("'2024-01-02'::TIMESTAMP_S", "'2024-01-01 00:00:00.{}'::TIMESTAMP", "5"),
        ("'10:00'::TIME", "'09:00:00.{}'::TIME_NS", "000000001"),
        ("INTERVAL 1 DAY", "'1.{} s'::DURATION", "000000001"),
    ],
)
def test_a_default_or_a_step_is_not_cut_to_a_coarser_time(shared_cluster, first, finer, digits):
    for form in (
        "SELECT lag({0}, 1, {1}) OVER () = {1}",
        "WITH RECURSIVE r(n, t) AS (SELECT 0, {0} UNION ALL SELECT 1, {1} FROM r WHERE n = 0) SELECT t = {1} FROM r WHERE n = 1",
    ):
        assert rows(shared_cluster, form.format(first, finer.format("0"))) == [[True]]
        with pytest.raises(QueryFailed, match="would be rounded"):
            rows(shared_cluster, form.format(first, finer.format(digits)))
