"""A macro's arguments mean what they mean where it is called."""

import pyarrow as pa
import pytest
from sql_support import QueryFailed, ask, publish_rows

MACROS = """
CREATE MACRO name_of(wanted) AS (SELECT v.name FROM venues v WHERE v.id = wanted LIMIT 1);
CREATE MACRO shout(wanted) AS (SELECT upper(name_of(wanted)) FROM venues LIMIT 1);
CREATE MACRO named(wanted) AS TABLE SELECT name FROM venues v WHERE v.id = wanted;
CREATE MACRO greatest_of(value) AS (SELECT max(value) FROM venues);
CREATE MACRO raised(items, amount) AS list_transform(items, id -> id + amount);
CREATE MACRO scaled(items, k) AS (SELECT list_sum(list_transform(items, x -> x * k)));
CREATE MACRO echo(x) AS TABLE SELECT x;
CREATE MACRO gap(ask, id) AS ask - id;
CREATE MACRO total(x) AS sum(x);
CREATE MACRO latest(x, t) AS last(x ORDER BY t);
CREATE MACRO plus_one(x) AS (WITH orders AS (SELECT 1 AS one) SELECT x + orders.one FROM orders);
CREATE MACRO sizes(a, b) AS TABLE
WITH venues AS (FROM venues WHERE id = 1), orders AS (FROM query_table(a) WHERE id < 3)
SELECT [(SELECT count(*) FROM venues), (SELECT count(*) FROM orders), count(*)] FROM query_table(b);
CREATE MACRO upto(n) AS TABLE
WITH RECURSIVE orders(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM orders WHERE k < n) FROM orders;
CREATE MACRO passing(label) AS TABLE
WITH orders AS (SELECT 1) SELECT label || count(*) FROM query_table('orders'), orders o;
CREATE MACRO size_of(t) AS (SELECT count(*) FROM query_table(t));
CREATE MACRO counting(x) AS TABLE
WITH orders AS (SELECT 1) SELECT x || size_of('orders') || count(*) FROM query('FROM orders'), orders;
CREATE MACRO summing_up(x) AS TABLE
WITH orders AS (SELECT 7 AS id) SELECT x || max FROM (SUMMARIZE SELECT id FROM orders), orders;
"""
NAMES = ["west", "south", "north"]


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("macros")
    publish_rows(shared_cluster, folder, "venues", pa.table({"id": [1, 2, 3], "name": NAMES}))
    publish_rows(shared_cluster, folder, "orders", pa.table({"id": [2, 1, 3], "ask": [7, 8, 9]}))
    (folder / "macros.sql").write_text(MACROS)
    shared_cluster.host.run("define", folder / "macros.sql")
    return shared_cluster.host


CASES = {
    "SELECT id FROM orders WHERE name_of(id) = 'south'": [2],
    "SELECT id FROM orders WHERE name_of(wanted := id + 1) = 'south'": [1],
    "SELECT id FROM orders JOIN (SELECT 'north' AS n) ON name_of(id) = n": [3],
    "SELECT id FROM orders FULL JOIN (SELECT 1 AS id) USING (id) WHERE name_of(id) = 'west'": [1],
    "SELECT id FROM orders GROUP BY id HAVING name_of(id) = 'north'": [3],
    "SELECT id FROM orders ORDER BY name_of(id)": [3, 2, 1],
    "SELECT name_of(id) FROM orders GROUP BY id ORDER BY id": NAMES,
    "SELECT name_of(max(id)) FROM orders": ["north"],
    "SELECT name_of(v.id) FROM orders v ORDER BY id": NAMES,
    "SELECT name_of(#1) FROM orders ORDER BY id": NAMES,
    "SELECT (SELECT name_of(id)) FROM orders ORDER BY id": NAMES,
    "SELECT n FROM (SELECT ask - 6 AS id, name_of(id) AS n FROM (SELECT ask FROM orders)) ORDER BY id": NAMES,
    "SELECT ask - 6 AS id FROM (SELECT ask FROM orders) WHERE name_of(id) = 'south'": [2],
    "SELECT shout(id) FROM venues ORDER BY id": [name.upper() for name in NAMES],
    "SELECT name FROM orders v, named(v.id) ORDER BY id": NAMES,
    "SELECT name FROM orders, named(ask - 6) ORDER BY ask": NAMES,
    "SELECT id FROM orders WHERE raised([10], id) = [12]": [2],
    "SELECT list_transform([1], x -> raised([10], x + id))[1][1] FROM orders": [13, 12, 14],
    "SELECT list_transform([1], id -> raised([10], id))[1][1]": [11],
    "SELECT name_of((SELECT id)) FROM orders ORDER BY id": NAMES,
    "SELECT shout((SELECT max(n) FROM range(9) r(n) WHERE n <= id)) FROM orders ORDER BY id": [name.upper() for name in NAMES],
    "SELECT name FROM orders v, named((SELECT v.id)) ORDER BY id": NAMES,
    "SELECT name_of((SELECT max(id) FROM orders))": ["north"],
    "SELECT sum(scaled([id, 1], ask)) FROM orders": [73],
    'SELECT "(id + 1)" FROM orders, echo(id + 1) ORDER BY id': [2, 3, 4],
    "SELECT list_transform([{'tags': [1, 2]}], f -> list_intersect(f.tags, [2]))": [[[2]]],
    "SELECT list_transform([{'n': 5}], id -> raised([10], id.n))[1][1]": [15],
    "SELECT plus_one((SELECT count(*) FROM orders))": [4],
    "WITH orders AS (FROM range(7)) SELECT plus_one((SELECT count(*) FROM orders))": [8],
    "SELECT plus_one(plus_one((SELECT count(*) FROM ORDERS)))": [5],
    "FROM sizes('venues', 'orders')": [[1, 2, 3]],
    "FROM sizes(orders, venues)": [[1, 2, 3]],
    "FROM upto((SELECT count(*) FROM orders))": [1, 2, 3],
    "FROM passing('orders')": ["orders1"],
    "FROM counting('orders')": ["orders11"],
    "FROM counting((SELECT count(*) FROM main.orders))": ["311"],
    "FROM summing_up('orders')": ["orders7"],
    "SELECT gap(#1, #2) FROM orders": [-5, -7, -6],
    "SELECT greatest_of(name) FROM orders LIMIT 1": ["west"],
    "SELECT total(ask) FILTER (id > 1) OVER () FROM orders": [16] * 3,
    "SELECT total(DISTINCT ask // 2) OVER () FROM orders": [7] * 3,
    "SELECT latest(ask, -id) OVER () FROM orders": [8] * 3,
}  # fmt: skip


@pytest.mark.parametrize("sql", CASES)
def test_an_argument_is_the_callers(host, sql):
    assert ask(host, sql)[0].to_pylist() == CASES[sql]


def test_a_table_macro_refuses_a_bare_name_that_both_sides_have(host):
    with pytest.raises(QueryFailed, match="both inside and outside"):
        ask(host, "FROM orders, named(id)")


def test_a_table_in_an_argument_is_refused_if_the_macro_passes_on_a_cte_of_its_name(host):
    with pytest.raises(QueryFailed, match=r"Write main\.orders"):
        ask(host, "FROM counting((SELECT count(*) FROM orders))")
