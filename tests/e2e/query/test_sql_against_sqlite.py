"""Random SQL against SQLite, which shares no code, and so no mistake, with a host's engine."""

import os
import random
import sqlite3

import pyarrow as pa
import pytest

from support.sql import QueryFailed, ask, publish_rows

QUERIES = int(os.environ.get("LACUNA_FUZZ_QUERIES", 300))
COMPARISONS = ["=", "=", "=", "<", ">=", "<>", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]
ALL = "1 NULLS LAST, 2 NULLS LAST, 3 NULLS LAST"


class Queries:
    """Every relation has the integer columns a, b and c, and one right answer."""

    def __init__(self, rng, tables):
        self.rng, self.pick, self.tables, self.names = rng, rng.choice, tables, 0

    def source(self, depth):
        self.names += 1
        name = f"r{self.names}"
        inner = f"({self.relation(depth - 1)})" if depth > 0 else self.pick(self.tables)
        return name, f"{inner} AS {name}"

    def value(self, *names):
        x, y = (f"{self.pick(names)}.{self.pick('abc')}" for _ in range(2))
        n = self.rng.randrange(4)
        others = [f"({x} + {n})", f"({x} - {y})", f"coalesce({x}, {n})", f"nullif({x}, {n})"]
        return self.pick([x] * 8 + others)

    def test(self, *names, subqueries=True):
        pick, roll = self.pick, self.rng.random()
        x, y = self.value(names[0]), self.value(names[-1])
        if roll < 0.2:
            parts = (self.test(*names, subqueries=subqueries) for _ in range(2))
            return f"{pick(['', 'NOT '])}({pick([' AND ', ' OR ']).join(parts)})"
        if roll < 0.6 and subqueries:
            return self.subquery_test(x, y, names)
        n = self.rng.randrange(4)
        return pick(
            [
                f"({x} {pick(COMPARISONS)} {pick([y, y, n])})",
                f"({x} {pick(COMPARISONS)} {y})",
                f"({x} IS {pick(['', 'NOT '])}NULL)",
                f"({x} = {y} OR ({x} IS NULL AND {y} IS NULL))",
                f"({x} {pick(['', 'NOT '])}IN ({n}, {pick([5, 'NULL'])}))",
            ]
        )

    def subquery_test(self, x, y, names):
        inner, source = self.source(self.pick([0, 0, 0, 1]))
        no, own = self.pick(["", "NOT "]), self.test(inner, subqueries=False)
        links = [self.test(self.pick(names), inner, subqueries=False) for _ in range(2)]
        linked = f"FROM {source} WHERE {' AND '.join(links[: self.pick([1, 2])])}"
        first, second = self.value(inner), self.value(inner)
        return self.pick(
            [
                f"({no}EXISTS (SELECT 1 {linked}))",
                f"({x} {no}IN (SELECT {first} {linked}))",
                f"({x} {no}IN (SELECT {first} FROM {source} WHERE {own}))",
                f"(({x}, {y}) {no}IN (SELECT {first}, {second} FROM {source} WHERE {own}))",
                f"({x} >= (SELECT {self.pick(['min', 'count', 'sum'])}({first}) {linked}))",
            ]
        )

    def window(self, name):
        pick, x = self.pick, self.value(name)
        every = ", ".join(f"{name}.{column} NULLS LAST" for column in self.rng.sample("abc", 3))
        key = f"{name}.{pick('abc')} {pick(['ASC', 'DESC'])} NULLS {pick(['FIRST', 'LAST'])}"
        keys = ", ".join(f"{name}.{pick('abc')}" for _ in range(pick([0, 1, 1, 2])))
        partition = f"PARTITION BY {keys}" if keys else ""
        ends = ["UNBOUNDED PRECEDING", "2 PRECEDING", "0 PRECEDING", "CURRENT ROW"]
        ends += ["0 FOLLOWING", "1 FOLLOWING", "UNBOUNDED FOLLOWING"]
        start = self.rng.randrange(6)
        frame = f"BETWEEN {ends[start]} AND {pick(ends[max(start, 1) :])}"
        exclude = pick(["", "", "EXCLUDE CURRENT ROW", "EXCLUDE GROUP", "EXCLUDE TIES"])
        total = f"{pick(['sum', 'count', 'min', 'max'])}({x})"
        nth = pick([f"first_value({x})", f"last_value({x})", f"nth_value({x}, 2)"])
        return pick(
            [
                f"{total} OVER ({partition} ORDER BY {key} {pick(['RANGE', 'GROUPS'])} {frame} {exclude})",
                f"{pick([total, nth])} OVER ({partition} ORDER BY {every} ROWS {frame})",
                f"{pick(['rank()', 'dense_rank()', total])} OVER ({partition} ORDER BY {key})",
                f"{pick([f'lag({x})', f'lead({x}, 2, 9)', 'ntile(3)'])} OVER ({partition} ORDER BY {every})",
            ]
        )

    def relation(self, depth):
        pick, kind = self.pick, self.rng.randrange(8)
        name, source = self.source(depth)

        def select(*values):
            pairs = zip(values, "abc", strict=True)
            return ", ".join(f"CAST({value} AS BIGINT) AS {column}" for value, column in pairs)

        x, y, z = (self.value(name) for _ in range(3))
        if kind == 0:
            other, right = self.source(depth)
            on = " AND ".join(self.test(name, other, subqueries=False) for _ in range(pick([1, 2])))
            join = pick(["", "LEFT", "RIGHT", "FULL"])
            columns = select(x, self.value(other), self.value(name, other))
            return f"SELECT {columns} FROM {source} {join} JOIN {right} ON {on}"
        if kind == 1:
            some = f"FILTER (WHERE {self.test(name, subqueries=False)})"
            columns = select(x, f"count(DISTINCT {y})", f"sum({z}) {some}")
            return f"SELECT {columns} FROM {source} GROUP BY {x}"
        if kind == 2:
            # Equal rows could swap places, and then two windows' values would pair up either way.
            distinct = f"(SELECT DISTINCT * FROM {source}) AS {name}"
            return f"SELECT {select(x, self.window(name), self.window(name))} FROM {distinct}"
        if kind == 3:
            operator = pick(["UNION", "UNION ALL", "EXCEPT", "INTERSECT"])
            return f"SELECT {select(x, y, z)} FROM {source} {operator} SELECT * FROM {self.source(depth)[1]}"
        if kind == 4:
            return f"SELECT {select(x, y, z)} FROM {source} ORDER BY {ALL} LIMIT {pick([3, 9])}"
        if kind == 5:
            return f"SELECT {select(x, y, self.test(name))} FROM {source}"
        return f"SELECT {select(x, y, z)} FROM {source} WHERE {self.test(name)}"


@pytest.mark.parametrize("seed", range(4))
def test_answers_equal_sqlite(shared_cluster, tmp_path, seed):
    rng, oracle, tables = random.Random(seed), sqlite3.connect(":memory:"), []
    for count in (5, 14, 30):
        rows = [
            [None if rng.random() < 0.15 else v for v in (i // 3, *rng.choices(range(-1, 4), k=2))]
            for i in range(count)
        ]
        tables.append(f"rows{count}_{seed}")
        oracle.execute(f"CREATE TABLE {tables[-1]} (a INTEGER, b INTEGER, c INTEGER)")
        oracle.executemany(f"INSERT INTO {tables[-1]} VALUES (?, ?, ?)", rows)
        columns = [pa.array(values, pa.int64()) for values in zip(*rows, strict=True)]
        table = pa.table(columns, names=list("abc"))
        publish_rows(shared_cluster, tmp_path, tables[-1], table, row_group_size=4)

    queries, unanswered = Queries(rng, tables), []
    for _ in range(QUERIES):
        sql = queries.relation(rng.choice([0, 1, 1, 2]))
        try:
            answer = ask(shared_cluster.host, sql)
        except QueryFailed as failure:
            unanswered.append(str(failure)[-200:])
            continue
        got = zip(*(column.to_pylist() for column in answer.columns), strict=True)
        assert sorted(got, key=repr) == sorted(oracle.execute(sql), key=repr), sql
    oracle.close()
    # The engine does not implement every join, and says so.
    assert len(unanswered) <= QUERIES / 100, unanswered


def test_a_range_frame_is_the_same_every_time(make_cluster):
    host = make_cluster(reuse=False).host  # so that each of the queries is run
    rows = "SELECT DISTINCT range // 3 AS a, range * 7 % 5 AS b FROM range(14)"
    first = "min(b) OVER (PARTITION BY a ORDER BY a GROUPS BETWEEN 0 PRECEDING AND 0 PRECEDING)"
    second = "count(*) OVER (ORDER BY b RANGE BETWEEN UNBOUNDED PRECEDING AND 0 PRECEDING)"
    sql = f"SELECT sum(x), sum(y) FROM (SELECT {first} AS x, {second} AS y FROM ({rows}))"
    answers = {ask(host, sql)[1][0].as_py() for _ in range(40)}
    assert answers == {sum(j * 7 % 5 <= i * 7 % 5 for i in range(14) for j in range(14))}
