"""Functions, aggregates, subqueries and casts on nanoseconds, against exact integer arithmetic."""

import itertools
import math
import random
from datetime import UTC, datetime, timedelta
from fractions import Fraction
from zoneinfo import ZoneInfo

import pyarrow as pa
import pytest

from support.sql import QueryFailed, ask, publish_rows, rows_of

US, MS, SECOND = 10**3, 10**6, 10**9
MINUTE, HOUR, DAY = 60 * SECOND, 3600 * SECOND, 86400 * SECOND
NOON = 1_799_150_400 * SECOND  # 2027-01-05 12:00:00 UTC
MONDAY = 10_959 * DAY  # 2000-01-03, from which buckets are counted
KINDS = {"zoned": "UTC", "local": None}


def make_pairs():
    """Many lie a few nanoseconds from a whole unit apart, where rounding first shows."""
    rng = random.Random(7)
    for base, unit in itertools.product([NOON, 0, -400 * DAY], [0, US, MS, SECOND, HOUR, DAY]):
        for sign in (1, -1, 1, -1):
            first = base + rng.choice([0, 1, -1, 999, rng.randrange(-3 * US, 3 * US)])
            yield first, first + sign * unit + rng.choice([0, 1, -1, rng.randrange(-US, US)])


PAIRS = list(make_pairs())
A = [a for a, _ in PAIRS]


@pytest.fixture(scope="module", params=KINDS)
def run(request, shared_cluster, tmp_path_factory):
    """Runs SQL in which `t` has the times `a` and `b`, and `ua` and `ub` in whole microseconds."""
    name, zone = f"sweep_{request.param}", KINDS[request.param]
    columns = {"id": range(len(PAIRS))}
    for column, values in zip("ab", zip(*PAIRS, strict=True), strict=True):
        columns[column] = pa.array(values, pa.timestamp("ns", zone))
        columns[f"u{column}"] = pa.array([v // US for v in values], pa.timestamp("us", zone))
    folder = tmp_path_factory.mktemp(name)
    publish_rows(shared_cluster, folder, name, pa.table(columns), row_group_size=4)

    def run(sql, **options):
        sql = sql.replace("STAMP_TYPE", "TIMESTAMPTZ" if zone else "TIMESTAMP")
        return ask(shared_cluster.host, f"WITH t AS (FROM {name}) {sql}", **options)

    return run


def toward_zero(number, unit):
    return int(Fraction(number, unit))


def text(nanos):
    moment = datetime(1970, 1, 1) + timedelta(seconds=nanos // SECOND)
    return f"{moment}.{nanos % SECOND:09}"


def offset(nanos, zone):
    moment = datetime.fromtimestamp(nanos // SECOND, UTC).astimezone(ZoneInfo(zone))
    return int(moment.utcoffset().total_seconds()) * SECOND


def quantile(values, fraction):
    ordered, place = sorted(values), (len(values) - 1) * Fraction(fraction)
    low, high = ordered[math.floor(place)], ordered[math.ceil(place)]
    return math.ceil(low + (high - low) * (place % 1) - Fraction(1, 2))


def mad(values):
    return quantile([abs(value - quantile(values, "1/2")) for value in values], "1/2")


SCALARS = {
    "b - a": lambda a, b: b - a,
    "subtract(b, a)": lambda a, b: b - a,
    "b - ua": lambda a, b: b - a // US * US,
    "ub - a": lambda a, b: b // US * US - a,
    "a - DATE '1970-01-02'": lambda a, b: a - DAY,
    "a + (b - a)": lambda a, b: b,
    "(b - a) + ua": lambda a, b: b - a % US,
    "b - (b - a)": lambda a, b: a,
    "a + (b - a) / 2": lambda a, b: a + toward_zero(b - a, 2),
    "-(b - a)": lambda a, b: a - b,
    "abs(b - a)": lambda a, b: abs(b - a),
    "3 * (b - a) + INTERVAL 1 DAY": lambda a, b: 3 * (b - a) + DAY,
    "(b - a) * 2.0": lambda a, b: 2 * (b - a),
    "(b - a) / INTERVAL 1 SECOND": lambda a, b: pytest.approx((b - a) / SECOND, rel=1e-15),
    "(b - a) // INTERVAL 1 MICROSECOND": lambda a, b: toward_zero(b - a, US),
    "abs(b - a) % to_nanoseconds(7)": lambda a, b: abs(b - a) % 7,
    "b - a > INTERVAL 1 SECOND": lambda a, b: b - a > SECOND,
    "INTERVAL 1 DAY <= b - a": lambda a, b: b - a >= DAY,
    "b - a BETWEEN '-1 ns' AND INTERVAL '1 nanosecond'": lambda a, b: abs(b - a) <= 1,
    "b - a < INTERVAL 1000 YEAR": lambda a, b: True,
    "(b - a)::BIGINT": lambda a, b: b - a,
    "(b - a)::VARCHAR::DURATION": lambda a, b: b - a,
    "(to_json([b - a])->>0)::DURATION": lambda a, b: b - a,
    "epoch_ns(b - a)": lambda a, b: b - a,
    "epoch_us(b - a)": lambda a, b: toward_zero(b - a, US),
    "epoch(b - a)": lambda a, b: pytest.approx((b - a) / SECOND, rel=1e-15, abs=0),
    "extract(epoch FROM b - a)": lambda a, b: pytest.approx((b - a) / SECOND, rel=1e-15, abs=0),
    "epoch(a)": lambda a, b: pytest.approx(a / SECOND, rel=1e-15, abs=0),
    "epoch_ns(a)": lambda a, b: a,
    "epoch_us(a)": lambda a, b: a // US,
    "nanosecond(a)": lambda a, b: a % MINUTE,
    "date_part('nanosecond', a)": lambda a, b: a % MINUTE,
    "microsecond(a)": lambda a, b: a % MINUTE // US,
    "[hour(a), extract(minute FROM a)]": lambda a, b: [a % DAY // HOUR, a % HOUR // MINUTE],
    "date_part(['hour'], a + INTERVAL 1 HOUR).hour": lambda a, b: (a + HOUR) % DAY // HOUR,
    "a + INTERVAL 1 DAY - INTERVAL 3 MICROSECOND": lambda a, b: a + DAY - 3 * US,
    "INTERVAL (id) MINUTE + a - INTERVAL (id) MINUTE": lambda a, b: a,
    "add(a, INTERVAL 1 WEEK)": lambda a, b: a + 7 * DAY,
    "date_add(a, INTERVAL 1 HOUR)": lambda a, b: a + HOUR,
    "a + '1 hour'": lambda a, b: a + HOUR,
    "a + INTERVAL '1.000000001 seconds'": lambda a, b: a + SECOND + 1,
    "a - INTERVAL '0.0000005' SECOND": lambda a, b: a - 500,
    "a + INTERVAL '00:00:01.000000002'": lambda a, b: a + SECOND + 2,
    "date_diff('nanosecond', a, b)": lambda a, b: b - a,
    "date_diff('microsecond', a, b)": lambda a, b: b // US - a // US,
    "date_diff('day', a, b)": lambda a, b: b // DAY - a // DAY,
    "date_diff('day', a, DATE '9999-12-31')": lambda a, b: 2_932_896 - a // DAY,
    "date_sub('microsecond', a, b)": lambda a, b: toward_zero(b - a, US),
    "date_sub('second', a, b)": lambda a, b: toward_zero(b - a, SECOND),
    "date_sub('hour', a, b)": lambda a, b: toward_zero(b - a, HOUR),
    "date_sub('day', a, b)": lambda a, b: toward_zero(b - a, DAY),
    "epoch_us(age(b, a))": lambda a, b: toward_zero(b - a, US),
    "epoch_ns(date_trunc('second', a))": lambda a, b: a - a % SECOND,
    "epoch_ns(date_trunc('hour', a))": lambda a, b: a - a % HOUR,
    "epoch_ns(time_bucket(INTERVAL 7 MINUTE, a))": lambda a, b: a - (a - MONDAY) % (7 * MINUTE),
    "epoch_ns(time_bucket(INTERVAL 1 WEEK, a))": lambda a, b: a - (a - MONDAY) % (7 * DAY),
    "time_bucket(INTERVAL '250 ns', a)": lambda a, b: a - a % 250,
    "time_bucket(INTERVAL 1 SECOND, b, a)": lambda a, b: b - (b - a) % SECOND,
    "time_bucket(to_nanoseconds(7), b, a)": lambda a, b: b - (b - a) % 7,
    "range(a, b, INTERVAL 12 HOUR)": lambda a, b: list(range(a, b, 12 * HOUR)),
    "generate_series(a, b, INTERVAL '-12 hour')": lambda a, b: list(range(a, b - 1, -12 * HOUR)),
    "range(a, a + INTERVAL '9 ns', INTERVAL '3 ns')": lambda a, b: [a, a + 3, a + 6],
    "(SELECT max(x) FROM generate_series(a, b, INTERVAL 1 DAY) g(x))": lambda a, b: max(
        range(a, b + 1, DAY), default=None
    ),
    "[least(a, b), greatest(a, ub)]": lambda a, b: [min(a, b), max(a, b // US * US)],
    "CASE WHEN a < b THEN ua ELSE b END": lambda a, b: a // US * US if a < b else b,
    "list_sort([b, a])": lambda a, b: sorted([a, b]),
    "list_contains([ua, ub], a)": lambda a, b: a in (a // US * US, b // US * US),
    "list_transform([a], x -> x + INTERVAL 1 DAY - b)": lambda a, b: [a + DAY - b],
    "list_median([a, b])": lambda a, b: (a + b) // 2,
    "strftime(a, '%Y-%m-%d %H:%M:%S.%n!')": lambda a, b: text(a) + "!",
    "strptime(strftime(a, '%x %X.%n') || '-01', '%x %X.%n%z')": lambda a, b: a + HOUR,
    "make_timestamp_ns(epoch_ns(a)) + INTERVAL 1 SECOND": lambda a, b: a + SECOND,
    "a::VARCHAR::STAMP_TYPE_NS": lambda a, b: a,
    "a::JSON::STAMP_TYPE_NS": lambda a, b: a,
    "a::TIMESTAMP_NS + INTERVAL 1 SECOND": lambda a, b: a + SECOND,
    "[a]::TIMESTAMP_NS[]::TIMESTAMPTZ_NS[]": lambda a, b: [a],
    "a::DATE + a::TIME_NS": lambda a, b: a,
    "b::TIME_NS - a::TIME_NS": lambda a, b: b % DAY - a % DAY,
    "epoch_ns(a::TIME_NS + (b - a))": lambda a, b: b % DAY,
    "epoch_us(a::TIME)": lambda a, b: a % DAY // US,
    "a::TIMESTAMPTZ_NS AT TIME ZONE 'America/New_York'": lambda a, b: (
        a + offset(a, "America/New_York")
    ),
}


def test_scalar_functions_and_casts(run):
    wrong = {}
    for sql, right in SCALARS.items():
        try:
            got = [row[0] for row in rows_of(run(f"SELECT {sql} FROM t ORDER BY id"))]
        except QueryFailed as error:
            wrong[sql] = str(error)[-300:]
            continue
        for pair, value in zip(PAIRS, got, strict=True):
            if value != right(*pair):
                wrong[sql] = (pair, value, right(*pair))
    assert wrong == {}


def test_filters_on_them_prune_no_row_that_matches(run):
    for sql, right in {
        f"a - '{text(NOON)}'::STAMP_TYPE > INTERVAL '5 ns'": lambda a: a - NOON > 5,
        f"abs('{text(1)}'::STAMP_TYPE - a) < INTERVAL 1 MICROSECOND": lambda a: abs(1 - a) < US,
        f"a + to_nanoseconds(1) = '{text(NOON)}'": lambda a: a + 1 == NOON,
        f"a - INTERVAL 1 DAY >= '{text(NOON - DAY + 999)}'": lambda a: a >= NOON + 999,
        f"time_bucket(INTERVAL '100 ns', a) = '{text(900)}'": lambda a: 900 <= a < 1000,
    }.items():
        got = run(f"SELECT id FROM t WHERE {sql} ORDER BY id")["id"].to_pylist()
        assert got == [i for i, a in enumerate(A) if right(a)] != [], sql


AGGREGATES = {
    "min": min,
    "max": max,
    "median": lambda values: quantile(values, "1/2"),
    "mad": mad,
    "quantile_cont(X, 0.3)": lambda values: quantile(values, "3/10"),
    "quantile_cont(X, [0, 0.75])": lambda values: [min(values), quantile(values, "3/4")],
    "quantile_disc(X, 1)": max,
    "avg": lambda values: pytest.approx(Fraction(sum(values), len(values)), rel=0, abs=1),
    "arg_max(X, X)": max,
    "arg_min(epoch_ns(X), X)": min,
    "arg_max(epoch_ns(X)::DECIMAL(30, 0), X)": max,
    "max_by([X], X)": lambda values: [max(values)],
    "count(DISTINCT X)": lambda values: len(set(values)),
}


@pytest.mark.parametrize("operand", ["a", "(b - a)"])
def test_aggregates_over_groups_and_windows(run, operand):
    values = A if operand == "a" else [b - a for a, b in PAIRS]
    more = {"sum": sum} if operand != "a" else {}
    for name, right in (AGGREGATES | more).items():
        call = (name if "X" in name else f"{name}(X)").replace("X", operand)
        assert rows_of(run(f"SELECT {call} FROM t")) == [[right(values)]], call
        assert rows_of(run(f"SELECT {call} FROM t GROUP BY id % 5 ORDER BY id % 5")) == [
            [right(values[i::5])] for i in range(5)
        ], call
        window = "FILTER (id <> 9) OVER (ORDER BY id ROWS 5 PRECEDING)"
        assert rows_of(run(f"SELECT {call} {window} FROM t ORDER BY id")) == [
            [right([values[j] for j in range(max(0, i - 5), i + 1) if j != 9])]
            for i in range(len(values))
        ], call


def test_other_aggregates_and_windows(run):
    (row,) = rows_of(
        run(
            f"SELECT map_values(histogram(a, ['{text(NOON)}'::STAMP_TYPE])),"
            f" map_values(histogram_exact(a, ['{text(NOON + 1)}'::STAMP_TYPE]))[1],"
            " percentile_cont(0.25) WITHIN GROUP (ORDER BY a DESC), median(a) FILTER (false),"
            " approx_quantile(b - a, 0.5) BETWEEN min(b - a) AND max(b - a) FROM t"
        )
    )
    early = sum(a <= NOON for a in A)
    assert row == [[early, len(A) - early], A.count(NOON + 1), quantile(A, "3/4"), None, True]
    answer = run(
        "SELECT lag(a, 1, ub) OVER (ORDER BY id), lead(b - a, 999, INTERVAL 1 SECOND) OVER (),"
        " count(*) OVER (ORDER BY a RANGE INTERVAL '2 ns' PRECEDING),"
        " count(*) OVER (ORDER BY a RANGE BETWEEN CURRENT ROW AND INTERVAL 1 MICROSECOND FOLLOWING)"
        " FROM t ORDER BY id"
    )
    before = [PAIRS[0][1] // US * US, *A]
    assert rows_of(answer) == [
        [before[i], SECOND, sum(a - 2 <= x <= a for x in A), sum(a <= x <= a + US for x in A)]
        for i, a in enumerate(A)
    ]


def test_subqueries_compare_across_types(run):
    whole = {b // US * US for _, b in PAIRS}
    for sql, right in {
        "a IN (SELECT ub FROM t)": lambda a: a in whole,
        "a NOT IN (SELECT ub FROM t)": lambda a: a not in whole,
        "a = ANY (SELECT b::VARCHAR FROM t)": lambda a: a in {b for _, b in PAIRS},
        "a IN (SELECT ub FROM t i WHERE i.id >= o.id - 999)": lambda a: a in whole,
        "(a, 1) IN (SELECT ub, 1 FROM t)": lambda a: a in whole,
        "[a] IN (SELECT [ub] FROM t)": lambda a: a in whole,
        "a > ALL (SELECT DATE '1970-01-01')": lambda a: a > 0,
        "EXISTS (FROM t i WHERE i.ub = o.a)": lambda a: a in whole,
        "a - ua IN (SELECT INTERVAL 0 SECOND)": lambda a: a % US == 0,
        "a IN (SELECT ub FROM t UNION SELECT min(a) FROM t)": lambda a: a in whole | {min(A)},
        "a > (SELECT median(a) FROM t) - INTERVAL '1 ns'": lambda a: a >= quantile(A, "1/2"),
    }.items():
        got = run(f"SELECT id FROM t o WHERE {sql} ORDER BY id")["id"].to_pylist()
        assert got == [i for i, a in enumerate(A) if right(a)] != [], sql


@pytest.mark.parametrize("column", ["a", "ua"])
def test_no_constant_is_rounded(run, column):
    values, fine = A if column == "a" else [a // US * US for a in A], text(NOON + 1)
    for constant, params in [
        (f"'{fine}'", []),
        (f"STAMP_TYPE '{fine}'", []),
        (f"TIMESTAMP_NS '{fine}'", []),
        (f"(SELECT '{fine}'::TIMESTAMPTZ + INTERVAL 0 DAY)", []),
        (f"(FROM query($$SELECT TIMESTAMP '{fine}'$$))", []),
        ("$1", [fine]),
        ("$1::STAMP_TYPE", [fine]),
    ]:
        tests = f"X >= {constant}, X IN ({constant}, '2000-01-01'), X BETWEEN {constant} AND '2100-01-01'"
        answer = run(f"SELECT {tests.replace('X', column)} FROM t ORDER BY id", params=params)
        assert rows_of(answer) == [[v > NOON, v == NOON + 1, v > NOON] for v in values], constant


def test_an_argument_is_evaluated_once(run):
    either = "[a, a + INTERVAL '1001 ns'][1 + (random() < 0.5)::INT]"
    for sql in [f"{either} + INTERVAL 1 DAY - INTERVAL 1 DAY", f"{either} AT TIME ZONE 'UTC'"]:
        answer = run(f"SELECT DISTINCT {sql} - a AS d FROM t, range(20) ORDER BY d")
        assert rows_of(answer) == [[0], [1001]]


def test_long_chains_and_formats_are_answered(run):
    chain = "a" + " + INTERVAL 1 DAY" * 100
    answer = run(f"SELECT {chain}, strftime(a, repeat('%n', 100000)) FROM t WHERE id = 0")
    assert rows_of(answer) == [[A[0] + 100 * DAY, f"{A[0] % SECOND:09}" * 100000]]


def test_a_plan_that_is_copied_binds_the_same(run):
    inner = (
        "SELECT median(a + INTERVAL 1 DAY) m, quantile_cont(a, [1]) q, arg_max(a, a) x,"
        " sum(b - a) s, approx_quantile(a, 1) > min(a) p, max(date_sub('day', a, b)) d FROM t"
    )
    answer = run(f", c AS NOT MATERIALIZED ({inner}) FROM c UNION ALL FROM c")
    total = sum(b - a for a, b in PAIRS)
    assert rows_of(answer) == [[quantile(A, "1/2") + DAY, [max(A)], max(A), total, True, 1]] * 2


@pytest.mark.parametrize(
    ("sql", "cause"),
    [
        ("b - a > 5", "INTEGER -> DURATION"),
        ("(b - a)::DATE", "DURATION -> DATE"),
        ("b - a = a", "-> DURATION"),
        ("(b - a) * 1e18", "292 years"),
        ("'soon'::DURATION", "not a duration"),
    ],
)
def test_what_has_no_exact_answer_is_an_error(run, sql, cause):
    with pytest.raises(QueryFailed, match=cause):
        run(f"SELECT {sql} FROM t")


STAMPS = ("TIMESTAMP", "TIMESTAMP WITH TIME ZONE", "ANY", "T")
OTHER_ARGUMENTS = {
    "VARCHAR": ["'hour'", "'Asia/Tokyo'"],
    "VARCHAR[]": ["['hour', 'day']"],
    "INTERVAL": ["INTERVAL 7 HOUR"],
    "BIGINT": ["2"],
    "DOUBLE": ["0.5"],
    "FLOAT": ["0.5"],
    "BOOLEAN": ["false"],
    "ANY[]": ["[X1, X2]"],
    "T[]": ["[X1, X2]"],
}
# These tell of a value's type or bytes, or are estimates.
NOT_COMPARABLE = r"typeof|get_type|hash|alias|stats|vector_type|create_sort_key|variant|approx_"
# These have more digits here, or the query's zone, and the tests above check them.
NOT_COMPARABLE += r"|^avg$|^mean$|^epoch$|json"


def test_every_function_treats_whole_microseconds_as_duckdb_treats_its_own(run):
    """Finds any function that takes the count of nanoseconds for one of microseconds."""
    catalogue = run(
        "SELECT DISTINCT function_name, function_type, coalesce(list_concat(parameter_types,"
        " CASE WHEN varargs IS NOT NULL THEN [varargs] END)) FROM duckdb_functions() WHERE"
        " function_type IN ('scalar', 'aggregate') AND stability = 'CONSISTENT'"
        f" AND NOT regexp_matches(function_name, '^__|{NOT_COMPARABLE}')"
    )
    calls = set()
    for name, kind, types in rows_of(catalogue):
        times = itertools.cycle(["X1", "X2"])
        choices = [[next(times)] if t in STAMPS else OTHER_ARGUMENTS.get(t, []) for t in types]
        for arguments in itertools.product(*choices):
            if any("X" in argument for argument in arguments):
                order = " ORDER BY id" if kind == "aggregate" else ""
                calls.add(f'"{name}"({", ".join(arguments)}{order})')

    def answer(call, cast):
        times = f"SELECT id, ua{cast} X1, ua{cast} + INTERVAL 30 HOUR X2 FROM t WHERE id % 24 = 0"
        try:
            sql = f"SELECT {call}::VARCHAR FROM ({times}) ORDER BY 1"
            return rows_of(run(sql, time_zone="Asia/Kolkata"))
        except QueryFailed:
            return None

    expected = {call: answer(call, "") for call in sorted(calls)}
    expected = {call: rows for call, rows in expected.items() if rows is not None}
    got = {call: answer(call, "::STAMP_TYPE_NS") for call in expected}
    assert len(expected) > 150
    # A DURATION is written without days.
    for call in [call for call in got if got[call] != expected[call]]:
        if answer(f"typeof({call})", "::STAMP_TYPE_NS")[0] == ["DURATION"]:
            expected[call] = answer(f"{call}::DURATION", "")
    assert {c: (got[c], expected[c]) for c in got if got[c] != expected[c]} == {}
