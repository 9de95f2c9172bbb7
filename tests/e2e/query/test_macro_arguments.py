"""A macro's arguments mean what they mean where it is called."""

import pyarrow as pa
import pytest

from support.sql import QueryFailed, ask, publish_rows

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
CREATE MACRO by_default(t := 'orders') AS TABLE OWN SELECT count(*) FROM query_table(t);
CREATE MACRO labelled(label) AS TABLE OWN SELECT label || size_of(orders);
CREATE MACRO captioned(t) AS TABLE
OWN SELECT format('{} orders', count(*)) || (SELECT count(*) FROM query_table(t)) FROM orders;
CREATE MACRO counted(q) AS TABLE OWN SELECT [count(*), (SELECT count(*) FROM query(q))] FROM orders;
CREATE MACRO joined(t) AS TABLE
WITH orders AS (SELECT 1), pair AS (FROM range(2)) FROM query('SELECT count(*) FROM pair, ' || t);
CREATE MACRO beside(t) AS TABLE OWN FROM query('SELECT count(*) FROM orders a, ' || t);
CREATE MACRO grouped(grain) AS TABLE
WITH by_day AS (SELECT 1), by_week AS (SELECT 7) FROM query_table('by_' || grain);
CREATE MACRO chosen(t) AS TABLE
OWN SELECT count(*) FROM query_table(CASE t WHEN 'orders' THEN 'orders' ELSE 'venues' END);
CREATE MACRO added(x) AS
(WITH orders AS (FROM query_table('orders') WHERE id > 1) SELECT min(x) + count(*) + min(id) FROM orders);
CREATE MACRO all_orders() AS size_of('orders');
CREATE MACRO with_default() AS TABLE WITH venues AS (FROM range(5)) FROM defaulted();
CREATE MACRO defaulted(t := 'venues') AS TABLE SELECT count(*) FROM query_table(t);
CREATE MACRO heading() AS TABLE OWN SELECT (SELECT count(*) FROM orders);
CREATE MACRO keyed(n) AS TABLE
WITH RECURSIVE orders(k, v) USING KEY (k) AS (
    SELECT 1, 1 UNION SELECT k, (SELECT max(v) FROM recurring.orders) + 1 FROM orders WHERE v < n
) SELECT v FROM orders;
CREATE MACRO melted(ts := ['orders']) AS TABLE
OWN SELECT value FROM (UNPIVOT (FROM query_table(ts) UNION FROM orders) ON ask);
""".replace("OWN", "WITH orders AS (FROM orders WHERE id = 1)")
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
    "FROM counting((SELECT count(*) FROM orders))": ["311"],
    "FROM by_default()": [1],
    "FROM by_default('orders')": [3],
    "FROM by_default(t := orders)": [3],
    "FROM labelled('orders')": ["orders1"],
    "FROM captioned('orders')": ["1 orders3"],
    "FROM captioned('ord' || 'ers')": ["1 orders3"],
    "FROM counted('FROM orders')": [[1, 3]],
    "FROM counted('FROM query_table(''orders'')')": [[1, 3]],
    "FROM counted('WITH orders AS (FROM range(9)) FROM orders')": [[1, 9]],
    "WITH orders AS (FROM range(7)) FROM counted('FROM orders')": [[1, 7]],
    "FROM joined('orders')": [6],
    "FROM joined('ord' || 'ers')": [6],
    "FROM beside('venues')": [3],
    "FROM grouped('week')": [7],
    "FROM chosen('orders')": [1],
    "SELECT added(added(0))": [8],
    "SELECT plus_one(all_orders())": [4],
    "FROM with_default()": [5],
    "WITH venues AS (FROM range(7)) FROM defaulted()": [7],
    'SELECT "(SELECT count_star() FROM orders)" FROM heading()': [1],
    "FROM keyed((SELECT count(*) FROM orders))": [3],
    "FROM melted()": [8],
    "WITH bins AS (FROM orders) SELECT sum(count)::INT FROM histogram(bins, id)": [3],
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


def test_a_table_that_a_parameter_names_is_the_callers(host):
    assert ask(host, "FROM joined(?)", params=["orders"])[0].to_pylist() == [6]


def test_a_name_that_both_sides_put_into_one_text_is_refused(host):
    with pytest.raises(QueryFailed, match="Rename the CTE"):
        ask(host, "FROM beside('orders')")
