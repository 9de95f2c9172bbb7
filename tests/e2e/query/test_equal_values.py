"""1 month equals 30 days, and 0.0 equals -0.0. They count as one, but neither may replace the other."""

import pyarrow as pa
import pytest

from support.sql import ask, publish_rows, rows_of

DAY = "DATE '2027-01-05'"
# Two equal values, an expression of {v} that tells them apart, and its text for each.
PAIRS = [
    ("INTERVAL 1 MONTH", "INTERVAL 30 DAY", f"day({DAY} + {{v}})", ["5", "4"]),
    ("INTERVAL 1 DAY", "INTERVAL 24 HOUR", "hour(TIMESTAMPTZ '2027-03-13 12:00' + {v})", ["12", "13"]),
    ("[INTERVAL 1 MONTH]", "[INTERVAL 30 DAY]", f"day({DAY} + {{v}}[1])", ["5", "4"]),
    ("{'a': INTERVAL 1 YEAR}", "{'a': INTERVAL 360 DAY}", f"day({DAY} + {{v}}.a)", ["5", "31"]),
    ("0e0", "-0e0", "sign(atan2({v}, -1))", ["1", "-1"]),
    ("[[NULL, 0e0]]", "[[NULL, -0e0]]", "signbit({v}[1][2])::INT", ["0", "1"]),
    ("{'a': 0e0::FLOAT}", "{'a': (-0e0)::FLOAT}", "signbit({v}.a)::INT", ["0", "1"]),
]  # fmt: skip
# Each gives {f} for the two rows of t(id, v). {first} and {second} are {f} of a constant.
FORMS = [
    "SELECT unnest([a, b]) FROM (SELECT {first} AS a, {second} AS b FROM t WHERE id = 1)",
    "SELECT unnest([max({first}), max({second})]) FROM t",
    "SELECT unnest([a, b]) FROM (SELECT max({first}) OVER () AS a, max({second}) OVER () AS b FROM t LIMIT 1)",
    "SELECT (SELECT {f}) FROM t ORDER BY id",
    "SELECT (SELECT max((SELECT {f} + n)) FROM range(1) r(n)) FROM t ORDER BY id",
    "SELECT x FROM t, LATERAL (SELECT n AS x FROM range(-40, 40) r(n) WHERE n = {f} LIMIT 1) ORDER BY id",
    "SELECT n FROM t, range(-40, 40) r(n) WHERE n IN (SELECT {f}) ORDER BY id",
    "SELECT n FROM t, range(-40, 40) r(n) WHERE EXISTS (FROM range(-40, 40) s(m) WHERE m = {f} AND m = n) ORDER BY id",
    "SELECT (WITH c AS MATERIALIZED (SELECT {f} AS x) SELECT (SELECT max(x) FROM c)) FROM t ORDER BY id",
    "SELECT {f} FROM (SELECT b.id, b.v FROM t a JOIN t b ON a.v = b.v AND a.id + b.id = 3) ORDER BY id",
    "SELECT {f} FROM (FROM t ORDER BY v, id OFFSET 0) ORDER BY id",
    "SELECT {f} FROM (SELECT *, count(*) OVER (PARTITION BY v ORDER BY v) AS c FROM t) WHERE c > 0 ORDER BY id",
]
# Each gives back the v of its group's only row.
KEEPERS = [
    "min(v)", "max(v)", "max([v])[1]", "min({'s': 'text', 'v': v}).v", "max(array_value(v, v))[2]",
    "any_value([v])[1]", "first([v, v])[2]", "last([v] ORDER BY id)[1]", "max(MAP {1: v})[1]",
    "arg_min([v], id)[1]", "arg_max(v, [id])", "arg_max_null([v], v)[1]",
    "min(v, 2)[1]", "max([v], 2)[1][1]", "arg_max([v], [v], 2)[1][1]",
    "mode(v)", "mode([v])[1]", "quantile_disc([v], 0.5)[1]", "quantile_disc([v], [0.5])[1][1]",
    "approx_top_k(v, 1)[1]", "map_keys(histogram(v))[1]", "map_keys(histogram([v]))[1][1]",
    "map_keys(histogram_exact([v], [[v]]))[1][1]", "list_distinct(list(v))[1]",
    "list_max(list([v]))[1]", "list_sort(list([v]))[1][1]", "list(DISTINCT [v])[1][1]",
    "least(first(v), NULL)", "greatest([first(v)], [first(v)])[1]", "(SELECT [max(v)])[1]",
]  # fmt: skip
# Each is true if the two values of t(id, v), which are also a and b, count as one.
AS_ONE = [
    "list_unique([a, b]) = 1", "len(list_distinct([a, b])) = 1", "list_unique([(a, 1), (b, 1)]) = 1",
    "list_contains([a], b)", "list_contains([[a]], [b])", "list_position([NULL, [a]], [b]) = 2",
    "list_has_any([a], [b])", "list_has_all([a], [b])", "len(list_intersect([a], [b])) = 1",
    "struct_contains(row([a]), [b])", "MAP {[a]: 1}[[b]] = 1", "[a] IN ([b], [b], [b], [b], [b], [b])",
    "list_grade_up([[a], [b]]) = list_grade_up([[b], [a]])",
    "least((a, 2), (b, 1))[2] = 1 AND least((b, 2), (a, 1))[2] = 1",
    "(SELECT map_values(histogram(v)) = [2] FROM t)",
    "(SELECT map_values(histogram([v])) = [2] FROM t)",
    "(SELECT map_values(histogram([v], [[a]]))[1] = 2 AND map_values(histogram([v], [[b]]))[1] = 2 FROM t)",
    "(SELECT map_values(histogram_exact([v], [[a], [b]])) = [2] FROM t)",
    "(SELECT entropy(v) + entropy([v]) = 0 FROM t)",
    "(SELECT len(approx_top_k(v, 2)) = 1 FROM t)",
    "(SELECT mode(x) = [a] FROM unnest([[], [a], [b]]) u(x))",
    "(SELECT count(DISTINCT [v]) = 1 AND approx_count_distinct([v]) = 1 FROM t)",
    "(SELECT max((v, id))[2] = 2 AND max((v, -id))[2] = -1 FROM t)",
    "(SELECT arg_min(id, ([v], id)) = 1 AND arg_min(id, ([v], -id)) = 2 FROM t)",
    "(SELECT list(id ORDER BY [v], id) = [1, 2] AND list(id ORDER BY [v], -id) = [2, 1] FROM t)",
    "(SELECT id FROM t ORDER BY [v], id LIMIT 1) + (SELECT id FROM t ORDER BY [v], -id LIMIT 1) = 3",
    "(SELECT max(r) = 1 FROM (SELECT rank() OVER (ORDER BY [v]) AS r FROM t))",
    "(SELECT min(n) = 2 FROM (SELECT count(*) OVER (PARTITION BY [v]) AS n FROM t))",
]  # fmt: skip


@pytest.mark.parametrize(("first", "second", "f", "right"), PAIRS)
def test_equal_values_keep_their_own_results(shared_cluster, first, second, f, right):
    rows = f"WITH t(id, v) AS (VALUES (1, {first}), (2, {second}))"
    of_constant = {
        name: f.format(v=f"if(id > 0, {value}, NULL)".join("()"))
        for name, value in (("first", first), ("second", second))
    }
    for form in FORMS:
        sql = f"{rows} SELECT #1::VARCHAR FROM ({form.format(f=f.format(v='v'), **of_constant)})"
        found = ask(shared_cluster.host, sql, time_zone="America/New_York")
        assert found[0].to_pylist() == right, sql


@pytest.mark.parametrize(("first", "second"), [pair[:2] for pair in PAIRS])
def test_a_function_gives_back_the_value_that_it_was_given(shared_cluster, first, second):
    rows = f"SELECT range AS id, if(range % 3 = 0, {first}, {second}) AS v FROM range(2100)"
    for keeper in KEEPERS:
        kept = f"SELECT ({keeper})::VARCHAR AS kept, min(v::VARCHAR) AS given FROM t GROUP BY id"
        sql = f"WITH t AS ({rows}) SELECT count(*) FROM ({kept}) WHERE kept = given"
        assert rows_of(ask(shared_cluster.host, sql)) == [[2100]], sql


@pytest.mark.parametrize(("first", "second"), [pair[:2] for pair in PAIRS])
def test_equal_values_count_as_one(shared_cluster, first, second):
    rows = f"WITH t(id, v) AS (VALUES (1, {first}), (2, {second}))"
    for test in AS_ONE:
        sql = f"{rows} SELECT {test} FROM (VALUES ({first}, {second})) pair(a, b)"
        assert rows_of(ask(shared_cluster.host, sql)) == [[True]], sql


def test_equal_intervals_count_once_in_a_list(shared_cluster):
    sql = "SELECT list_unique([INTERVAL 1 DAY, INTERVAL 24 HOUR])"
    assert rows_of(ask(shared_cluster.host, sql)) == [[1]]


def test_a_nested_zero_keeps_its_sign(shared_cluster):
    sql = "SELECT signbit(max([z])[1]) FROM (VALUES (-0e0)) t(z)"
    assert rows_of(ask(shared_cluster.host, sql)) == [[True]]


def test_a_correlated_subquery_draws_for_each_outer_row(shared_cluster):
    sql = "SELECT count(DISTINCT (SELECT random() + k)) FROM (SELECT range % 2 AS k FROM range(50))"
    assert rows_of(ask(shared_cluster.host, sql)) == [[50]]


@pytest.mark.parametrize("size", [254, 255, 256, 3000])
def test_a_long_list_of_zeros_keeps_its_signs(shared_cluster, size):
    lists = (
        f"SELECT [if((i + n) % 2 = 0, 0e0, -0e0) FOR i IN range({size})] AS v FROM range(2) r(n)"
    )
    sql = f"SELECT list_unique(list(v)), first(v)::VARCHAR = first(v::VARCHAR) FROM ({lists})"
    assert rows_of(ask(shared_cluster.host, sql)) == [[1, True]]


def test_a_kept_partial_holds_the_value_of_arg_min_itself(cluster, tmp_path):
    """A key that is too long for the state would be kept as a pointer."""
    for day in range(4):
        ids = range(day * 100_000, (day + 1) * 100_000)
        table = pa.table({"id": ids, "ns": pa.array(ids, pa.timestamp("ns", "UTC"))})
        publish_rows(cluster, tmp_path, "t", table, row_group_size=20_000)
        sql = "SELECT count(*), arg_min(ns, id), arg_max(ns, id) FROM t WHERE id % 7 <> 0"
        kept = [n for n in range(ids.stop) if n % 7]
        assert rows_of(ask(cluster.host, sql)) == [[len(kept), 1, kept[-1]]]
        cluster.host.restart()
