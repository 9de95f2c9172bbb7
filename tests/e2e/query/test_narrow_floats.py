"""What becomes of an integer or a decimal that meets a float, as docs/sql.md states it."""

from decimal import Decimal

import pyarrow as pa
import pytest

from support.sql import QueryFailed, ask, plain_duckdb, publish_rows, rows_of

BARS = "WITH bars AS (SELECT 0.1::FLOAT AS close, {} + range AS volume FROM range(1)) "


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(value) FROM (UNPIVOT bars ON close, volume)",
        "SELECT max(close) FROM (SELECT close FROM bars UNION ALL SELECT volume FROM bars)",
        "SELECT max(x) FROM (SELECT volume x FROM bars UNION ALL BY NAME SELECT close x FROM bars)",
        "SELECT coalesce(volume, close) FROM bars",
        "SELECT if(close < 0, close, volume) FROM bars",
        "SELECT greatest(close, volume) FROM bars",
        "SELECT [close, volume][2] FROM bars",
        "SELECT max(x) FROM bars, (VALUES (close), (volume)) v(x)",
        "SELECT list_transform([volume], x -> coalesce(x, close))[1] FROM bars",
        "SELECT list_concat([close], [volume])[2] FROM bars",
        "SELECT list_append([close], volume)[2] FROM bars",
        "SELECT coalesce({'v': volume}, {'v': close}).v FROM bars",
        "SELECT lag(close, 1, volume) OVER () FROM bars",
        ", u AS NOT MATERIALIZED (SELECT coalesce(volume, close) v FROM bars) SELECT max(b.v) FROM u, u b",
    ],
)
def test_it_is_passed_on_whole_or_fails(shared_cluster, sql):
    assert rows_of(ask(shared_cluster.host, BARS.format(2**24 + 2) + sql)) == [[2**24 + 2]]
    with pytest.raises(QueryFailed, match="16777217 would be rounded"):
        ask(shared_cluster.host, BARS.format(2**24 + 1) + sql)


@pytest.mark.parametrize("volume", ["volume", "16777217"])
def test_it_is_compared_whole(shared_cluster, volume):
    tests = f"f = {volume}, f < {volume}, f IN (0.1, {volume}), close IN (0.1, {volume})"
    joined = f"(SELECT count(*) FROM near JOIN bars ON f = {volume})"
    sql = f", near AS (SELECT 16777216::FLOAT AS f) SELECT {tests}, {joined} FROM bars, near"
    got = rows_of(ask(shared_cluster.host, BARS.format(2**24 + 1) + sql))
    assert got == [[False, True, False, True, 0]]


def test_a_constant_may_stand_for_a_float(shared_cluster):
    sql = "SELECT least(close, 2147483647) = close, coalesce(NULL::FLOAT, 999999999) FROM bars"
    assert rows_of(ask(shared_cluster.host, BARS.format(1) + sql)) == [[True, 1e9]]


def test_a_written_cast_still_rounds(shared_cluster):
    sql = "SELECT volume::FLOAT, coalesce(volume::FLOAT, close), close + volume::FLOAT FROM bars"
    assert rows_of(ask(shared_cluster.host, BARS.format(2**24 + 1) + sql)) == [[2**24] * 3]


SIZES, PRICES = [1_000_001, 250_003, 16_777_217], [101.375, 99.875, 1.0]


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("floats")
    fills = pa.table({"size": pa.array(SIZES, pa.int32()), "px": pa.array(PRICES, pa.float32())})
    publish_rows(shared_cluster, folder, "fills", fills)
    marks = {
        "px": pa.array([0.1, 100.25, 612345.0], pa.float32()),
        "cost": [Decimal("0.10"), Decimal("100.25"), Decimal("612345.01")],
    }
    publish_rows(shared_cluster, folder, "marks", pa.table(marks), row_group_size=1)
    return shared_cluster.host


@pytest.mark.parametrize("kind", ["INTEGER", "BIGINT", "UINTEGER", "HUGEINT", "DECIMAL(12, 2)"])
@pytest.mark.parametrize(
    ("sql", "right"),
    [
        ("n * px", lambda n, px: n * px),
        ("multiply(px, n)", lambda n, px: n * px),
        ("px + n", lambda n, px: n + px),
        ("n - px", lambda n, px: n - px),
        ("n / px", lambda n, px: n / px),
        ("n % px", lambda n, px: n % px),
        ("px * 1000001", lambda n, px: px * 1000001),
        ("px * 30001::SMALLINT", lambda n, px: px * 30001),
        ("px + 612345.01", lambda n, px: px + 612345.01),
        ("[x * px FOR x IN [n]][1]", lambda n, px: n * px),
        ("list_dot_product([n], [px])", lambda n, px: n * px),
    ],
)
def test_arithmetic_with_a_float_has_64_bits(host, kind, sql, right):
    got = rows_of(ask(host, f"SELECT {sql} FROM (SELECT size::{kind} AS n, px FROM fills)"))
    assert got == [[right(n, px)] for n, px in zip(SIZES, PRICES, strict=True)]


def test_a_sum_of_sizes_times_prices_is_exact(host):
    assert host.rows("SELECT sum(size * px) FROM fills") == [[143121368]]


@pytest.mark.parametrize(
    "test",
    [
        "px = cost",
        "cost IN (px, -1)",
        "px IN (cost, -1)",
        "px BETWEEN cost AND cost",
        "px IN (SELECT cost FROM marks)",
        "cost IN (SELECT px FROM marks m WHERE m.cost = marks.cost)",
        "EXISTS (FROM marks m WHERE m.cost = marks.px)",
        "nullif(px, cost) IS NULL",
        "CASE px WHEN cost THEN true END",
        "(1, px) = (1, cost)",
        "[px] = [cost]",
        "px IN [cost]",
        "px = ANY ([cost])",
        "list_position([px], cost) = 1",
        "list_has_any([px], [cost])",
        "MAP {cost: true}[px]",
        "[x = cost FOR x IN [px]][1]",
    ],
)
def test_a_decimal_column_is_compared_whole(host, test):
    assert host.rows(f"SELECT px FROM marks WHERE {test}") == [[100.25]]


@pytest.mark.parametrize(
    ("test", "params", "costs"),
    [
        ("px = 0.1", [], ["0.10"]),
        ("px = 0.100", [], ["0.10"]),
        ("px = 0.10000000149011612", [], ["0.10"]),
        ("px = '0.1'", [], ["0.10"]),
        ("px = ?", [0.1], ["0.10"]),
        ("px <= 0.1", [], ["0.10"]),
        ("px BETWEEN 0.1 AND 100", [], ["0.10"]),
        ("px = 612345.01", [], []),
        ("px >= 612345.01", [], []),
        ("px >= ?", [612345.01], []),
        ("px > 612344.999", [], ["612345.01"]),
        ("px IN (0.1, 612345.01)", [], ["0.10"]),
        ("px IN [0.1, 612345.01]", [], ["0.10"]),
        ("px IN ?", [[0.1, 612345.01]], ["0.10"]),
        ("px = ANY ([0.1])", [], ["0.10"]),
        ("px = ANY (?)", [[0.1, 612345.01]], ["0.10"]),
        ("px IN (SELECT unnest(?))", [[0.1, 612345.01]], ["0.10"]),
    ],
)
def test_a_constant_stands_only_for_the_float_that_it_names_and_prunes(host, test, params, costs):
    def run(condition, *flags):
        reply = host.query(f"SELECT cost::VARCHAR FROM marks WHERE {condition}", *flags)
        return [cost for (cost,) in reply["rows"]], reply["stats"]["bytes_needed"]

    found, needed = run(test, f"--params={params}")
    assert found == costs
    assert needed <= len(costs) * run("px + cost > 0")[1] / 2


@pytest.mark.parametrize(
    "test",
    [
        "(1, px) IN ((1, 0.1), (1, 612345.01))",
        "array_value(px) IN (array_value(0.1), array_value(612345.01))",
        "MAP {'a': px} IN (MAP {'a': 0.1}, MAP {'a': 612345.01})",
        "MAP {0.1: true, 612345.01: true}[px]",
        "list_has_any([0.1, 612345.01], [px])",
    ],
)
def test_a_constant_does_the_same_inside_a_nested_value(host, test):
    assert host.rows(f"SELECT cost::VARCHAR FROM marks WHERE {test}") == [["0.10"]]


@pytest.mark.parametrize("sign", ["=", "<>", "<", "<=", ">", ">="])
@pytest.mark.parametrize("items", [["0.1"], ["0.1", "612345.01"], ["0.1", "100.25", "NULL"]])
def test_any_and_all_of_a_list_compare_as_its_constants_do(host, sign, items):
    for word, joint in (("ANY", " OR "), ("ALL", " AND ")):
        each = joint.join(f"px {sign} {item}" for item in items)
        rows = host.rows(f"SELECT px {sign} {word} ([{', '.join(items)}]), {each} FROM marks")
        assert len(rows) == 3 and all(whole == one_by_one for whole, one_by_one in rows)


@pytest.mark.parametrize(
    ("value", "stated"),
    [
        ("coalesce(1234567.89, 0::FLOAT)", 1234567.875),
        ("(SELECT max(x) FROM (SELECT 1234567.89 x UNION ALL SELECT 0::FLOAT))", 1234567.875),
        ("coalesce(9007199254740993, 0::DOUBLE)::BIGINT", 2**53),
        ("9007199254740993 = 9007199254740992::DOUBLE", True),
        ("16777216::FLOAT + 1::FLOAT", 2**24),
        ("'612345.01' = 612345::FLOAT", True),
    ],
)
def test_floats_round_where_the_manual_says_and_as_in_plain_duckdb(host, value, stated):
    assert rows_of(ask(host, f"SELECT {value}")) == [[stated]]
    assert plain_duckdb().execute(f"SELECT {value}").fetchall() == [(stated,)]
