"""A random value that is written once is drawn once for a row, however often it is used."""

import pytest

from support.sql import QueryFailed, ask, rows_of

MACROS = """
CREATE MACRO coin() AS floor(random() * 2)::INT;
CREATE MACRO same(x) AS x IS NOT DISTINCT FROM x;
CREATE MACRO pair(x) AS [x, x];
CREATE MACRO passed_on(x) AS nullif(x, NULL) = pair(x)[2];
CREATE MACRO on_some_rows(n, x) AS if(n % 3 = 0, x, NULL) IS NULL OR [if(n % 2 = 0, x, x)] = [x];
CREATE MACRO guarded(ok, x) AS CASE WHEN ok THEN x - x ELSE 0 END;
CREATE MACRO thrice(x) AS list_transform([1, 2, 3], i -> x);
CREATE MACRO deep(x) AS list_transform([1, 2], i -> list_transform([1, 2], j -> x)) = [[x, x], [x, x]];
CREATE MACRO side() AS CASE floor(random() * 2) WHEN 0 THEN 'heads' WHEN 1 THEN 'tails' END;
CREATE MACRO spread(x) AS sum(x) - sum(x + 0 * x);
CREATE MACRO typed(x DOUBLE, y := 1) AS x - x + y - y;
CREATE MACRO matches(a, b, x) AS a + x = b + x;
CREATE MACRO near(a, b, x) AS a + x >= 1 AND b + x <= 1;
CREATE MACRO centred(x) AS x - avg(x) OVER ();
CREATE MACRO looked_up(x) AS (SELECT x + 1);
CREATE MACRO if_listed(x) AS CASE WHEN x IN (1, 3, 5, 7, 9, 11) THEN x END;
CREATE MACRO if_selected(x) AS CASE WHEN x IN (SELECT 1) THEN x END;
CREATE MACRO gaps(x) AS unnest([x, x]) - x;
CREATE MACRO nothing_left(x) AS unnest([x - x]);
CREATE MACRO twice(x) AS TABLE SELECT x AS a, x AS b;
CREATE VIEW lottery AS SELECT random() AS v;
CREATE VIEW next_lottery AS FROM lottery;
CREATE VIEW picked AS FROM range(99) s(k) USING SAMPLE 1;
CREATE VIEW settled AS SELECT 1 AS v;
CREATE MACRO lotteries() AS TABLE FROM lottery;
CREATE VIEW tagged AS SELECT k, uuid() AS tag FROM range(5) s(k);
CREATE MACRO highest(name) AS TABLE SELECT max(v) AS v FROM query_table(name);
CREATE MACRO in_and_out(x) AS x = (SELECT x FROM range(1));
CREATE MACRO passed_in(x) AS in_and_out(x) AND x IN (SELECT x);
CREATE MACRO same_inside(x) AS (SELECT x = x FROM range(1));
CREATE MACRO around(x) AS TABLE WITH low AS (FROM range(99) s(k) WHERE k <= x) FROM low WHERE k >= x;
"""
# More than two batches.
ROWS = "range(5000) r(n)"


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("draws") / "macros.sql"
    path.write_text(MACROS)
    shared_cluster.host.run("define", path)
    return shared_cluster.host


ALWAYS = [
    "same(random())",
    "same(uuid())",
    "same(coin())",
    "same(x := {'a': [uuid()::VARCHAR, NULL], 'b': nullif(coin(), 0)})",
    "same(array_value(random(), n))",
    "same(list_transform(range(n % 4), i -> random()))",
    "same((SELECT random() + n))",
    "same((SELECT k FROM range(99) s(k) USING SAMPLE 1))",
    "same((SELECT k FROM (FROM range(99) s(k) USING SAMPLE 1)))",
    "same((FROM lottery))",
    "same((SELECT v + n FROM next_lottery))",
    "same((FROM picked))",
    "same((FROM lotteries()))",
    "same((FROM query_table('lottery')))",
    "same((FROM highest('lottery')))",
    "in_and_out((FROM lottery))",
    "in_and_out(n + (FROM picked) + (FROM lottery))",
    "passed_in((FROM lottery))",
    "same(in_and_out((FROM lottery)))",
    "(SELECT in_and_out(k + (FROM lottery)) FROM range(5000) s(k) WHERE k = n)",
    "in_and_out((SELECT max(k) FROM tagged))",
    "in_and_out((SELECT v + n FROM highest('settled')))",
    "same_inside((FROM lottery))",
    "same_inside((SELECT random() + n))",
    "CASE (SELECT v < 0.5 + 0 * n FROM lottery) WHEN true THEN true WHEN false THEN true END",
    "passed_on(random())",
    "on_some_rows(n, uuid()::VARCHAR)",
    "nullif(coin(), 0) IS DISTINCT FROM 0",
    "guarded(n < 9, random() + if(n < 9, n::VARCHAR, 'text')::INT) = 0",
    "typed(random(), y := random()) BETWEEN -1e-9 AND 1e-9",
    "list_unique(thrice(random())) = 1",
    "list_unique(thrice(list_transform([n, 2], k -> k + random()))) = 1",
    "deep(random())",
    "list_transform([1, 2], k -> deep(k + random())) = [true, true]",
    "list_unique(list_transform([1, 2, 3], k -> nullif(uuid(), NULL))) = 3",
    "side() IS NOT NULL",
    "if_listed(coin()) IS DISTINCT FROM 0",
    "DATE '2027-01-01' <> (DATE '2027-01-02' + coin())::VARCHAR",
    "CASE coin() WHEN 0 THEN true WHEN 1 THEN true ELSE error('never') END",
    "CASE uuid()::VARCHAR < '8' WHEN true THEN true WHEN false THEN true END",
    "CASE (SELECT coin() + 0 * n) WHEN 0 THEN true WHEN 1 THEN true END",
    "(SELECT CASE coin() + n WHEN n THEN true WHEN n + 1 THEN true END)",
]


@pytest.mark.parametrize("test", ALWAYS)
def test_the_uses_of_a_draw_agree(host, test):
    for sql in (
        f"SELECT count(*) FROM {ROWS} WHERE {test}",
        f"SELECT count_if({test})::BIGINT FROM {ROWS}",
        f"WITH c AS (SELECT {test} AS ok FROM {ROWS}) SELECT count(*) // 2 FROM (FROM c UNION ALL FROM c) WHERE ok",
    ):
        assert rows_of(ask(host, sql)) == [[5000]], sql


CASES = {
    "SELECT count(*) FROM range(999) WHERE nullif(floor(random() * 2), 0) = 0": 0,
    "SELECT CASE floor(random() * 2) WHEN 0 THEN 1 WHEN 1 THEN 1 ELSE error('never') END": 1,
    f"SELECT count(DISTINCT pair(uuid())) FROM {ROWS}": 5000,
    f"SELECT count(*) FROM {ROWS} WHERE pair(uuid()) = pair(uuid())": 0,
    f"SELECT count(DISTINCT (a, b)) FROM (SELECT side() AS a, side() AS b FROM {ROWS})": 4,
    f"SELECT count(DISTINCT CASE WHEN coin() = 0 THEN 0 WHEN coin() = 1 THEN 1 ELSE 2 END) FROM {ROWS}": 3,
    f"SELECT spread(coin())::BIGINT FROM {ROWS}": 0,
    f"SELECT count(*) FROM (SELECT nullif(coin(), 0) AS c FROM {ROWS} GROUP BY nullif(coin(), 0))": 2,
    "SELECT count(*) FROM range(99) a(x) JOIN range(99) b(y) ON matches(x, y, coin())": 99,
    "SELECT count(*) FROM range(99) a(x), range(99) b(y) WHERE matches(x, y, coin())": 99,
    "SELECT count(y) FROM range(99) a(x) LEFT JOIN range(99) b(y) ON matches(x, y, coin())": 99,
    "SELECT count(*) FROM range(99) a(x) JOIN range(99) b(y) ON near(0 * x, 1 + 0 * y, coin())": 0,
    "SELECT count(*) FROM range(900001) a(x) JOIN range(900000) b(y) ON x = y + coalesce(nullif(coin(), 0), 0)": 900000,
    f"SELECT max(abs(gap)) FROM (SELECT nothing_left(coin()) AS gap FROM {ROWS})": 0,
    f"SELECT count(*) FROM (SELECT CASE ntile(2) OVER (ORDER BY random()) WHEN 1 THEN 'a' WHEN 2 THEN 'b' END AS part FROM {ROWS} QUALIFY part = 'b') WHERE part = 'b'": 2500,
    f"SELECT b - a FROM (SELECT list_first(list(n ORDER BY random())) AS a, a + 1 AS b FROM {ROWS})": 1,
    f"SELECT count(*) FROM (SELECT uuid()::VARCHAR, random(), n % 2, nullif(sum(random()), 0) FROM {ROWS} GROUP BY ALL)": 2,
    "SELECT looked_up((SELECT k FROM range(1) s(k) ORDER BY random() LIMIT 1))": 1,
    "SELECT a = b FROM twice((FROM lottery))": True,
    "SELECT count(*) FROM around((SELECT k FROM range(99) s(k) ORDER BY random() LIMIT 1))": 1,
    "SELECT count(DISTINCT a) FROM range(99) r(n), twice(n + (SELECT random() + n)) WHERE a = b": 99,
    "SELECT centred((FROM settled))": 0,
    "SELECT centred((FROM lottery))": 0,
    "SELECT max(gap) FROM (SELECT gaps((FROM lottery)) AS gap)": 0,
    "SELECT top + c FROM (SELECT nullif((SELECT max(k) FROM tagged), 0) AS top, count(*) AS c FROM range(9) GROUP BY ALL)": 13,
    "WITH lottery AS (SELECT random() AS v) SELECT centred((FROM lottery))": 0,
    f"SELECT b - a FROM (SELECT count(nullif(coin(), 0)) AS a, a + 1 AS b FROM {ROWS})": 1,
    f"SELECT max(a) FROM (SELECT count(nullif(coin(), 0)) AS a FROM {ROWS} GROUP BY n HAVING a = 0)": 0,
    f"SELECT max(a) FROM (SELECT count(nullif(coin(), 0)) OVER (PARTITION BY n) AS a FROM {ROWS} QUALIFY a = 0)": 0,
    f"SELECT count(DISTINCT (a, b)) FROM (SELECT max(side()) AS a, max(side()) AS b FROM {ROWS} GROUP BY n)": 4,
    "WITH c AS (SELECT random() AS v) SELECT a = b FROM c, twice(c.v)": True,
    f"SELECT abs(sum(c)) < 1e-6 FROM (SELECT centred(v) AS c FROM (SELECT random() AS v FROM {ROWS}))": True,
}


@pytest.mark.parametrize("sql", CASES)
def test_each_draw_is_made_where_it_is_written(host, sql):
    assert rows_of(ask(host, sql)) == [[CASES[sql]]]


@pytest.mark.parametrize(
    "sql",
    [
        "FROM twice(random())",
        f"SELECT centred(coin()) FROM {ROWS}",
        "SELECT if_selected(coin())",
        "SELECT gaps(coin())",
        f"SELECT in_and_out((SELECT v + n FROM lottery)) FROM {ROWS}",
    ],
)
def test_a_draw_that_cannot_be_shared_is_refused(host, sql):
    with pytest.raises(QueryFailed, match="Select the value in a subquery"):
        ask(host, sql)
