"""1 month equals 30 days, and 0.0 equals -0.0, but neither may stand in for the other."""

import pytest
from sql_support import ask, rows_of

DAY = "DATE '2027-01-05'"
# Two equal values, an expression of {v} that tells them apart, and its text for each.
PAIRS = [
    ("INTERVAL 1 MONTH", "INTERVAL 30 DAY", f"day({DAY} + {{v}})", ["5", "4"]),
    ("INTERVAL 1 DAY", "INTERVAL 24 HOUR", "hour(TIMESTAMPTZ '2027-03-13 12:00' + {v})", ["12", "13"]),
    ("[INTERVAL 1 MONTH]", "[INTERVAL 30 DAY]", f"day({DAY} + {{v}}[1])", ["5", "4"]),
    ("{'a': INTERVAL 1 YEAR}", "{'a': INTERVAL 360 DAY}", f"day({DAY} + {{v}}.a)", ["5", "31"]),
    ("0e0", "-0e0", "sign(atan2({v}, -1))", ["1", "-1"]),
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


def test_a_correlated_subquery_draws_for_each_outer_row(shared_cluster):
    sql = "SELECT count(DISTINCT (SELECT random() + k)) FROM (SELECT range % 2 AS k FROM range(50))"
    assert rows_of(ask(shared_cluster.host, sql)) == [[50]]
