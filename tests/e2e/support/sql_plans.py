"""Random trees of operators over a few small numbers, to try the optimizer's rewrites."""

import random

import pyarrow as pa

JOINS = ["", "", "LEFT", "LEFT", "RIGHT", "FULL"]
COMPARISONS = ["=", "=", "=", "<", ">=", "<>", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]


def small_rows(rng, count=14):
    """`a` rises, so that row groups can be ruled out."""

    def column(values):
        return pa.array([None if rng.random() < 0.15 else v for v in values], pa.int64())

    return pa.table(
        {
            "a": column(i // 3 for i in range(count)),
            "b": column(rng.randrange(4) for _ in range(count)),
            "c": column(rng.randrange(-2, 6) for _ in range(count)),
        }
    )


class Plans:
    """Every relation has the BIGINT columns a, b and c."""

    def __init__(self, rng: random.Random):
        self.rng = rng
        self.plainly = {}
        self.sources = []
        self.names = 0

    def name(self):
        self.names += 1
        return f"r{self.names}"

    def value(self, *names):
        pick = self.rng.choice
        x, y = (f"{pick(names)}.{pick('abc')}" for _ in range(2))
        n = self.rng.randrange(5)
        others = [
            f"({x} {pick('+-*')} {pick([n, y])})",
            f"coalesce({x}, {pick([n, y])})",
            f"(CASE WHEN {x} > {n} THEN {y} ELSE {pick([n, 'NULL'])} END)",
            f"nullif({x}, {n})",
            f"({x} IS NULL)::BIGINT",
            f"{pick([n, n, n, 'NULL'])}::BIGINT",
        ]
        return x if self.rng.random() < 0.7 else pick(others)

    def test(self, depth, *names):
        pick, roll = self.rng.choice, self.rng.random()
        x, y, n = self.value(names[0]), self.value(names[-1]), self.rng.randrange(5)
        if roll < 0.2:
            parts = self.test(depth, *names), self.test(depth, *names[::-1])
            return f"{pick(['', '', 'NOT '])}({pick([' AND ', ' AND ', ' OR ']).join(parts)})"
        if roll < 0.35 and depth > 0:
            return self.subquery_test(depth - 1, x, names)
        return pick(
            [f"{x} {pick(COMPARISONS)} {y}"] * 3 * len(names)
            + [
                f"{x} {pick(COMPARISONS)} {n}",
                f"{x} {pick(COMPARISONS)} {n}",
                f"{x} IS {pick(['', 'NOT '])}NULL",
                f"{x} {pick(['', 'NOT '])}BETWEEN {n} AND {pick([n + 1, y])}",
                f"{x} {pick(['', 'NOT '])}IN ({n}, {pick(['1', 'NULL', '0, 2, 7, 8', '1, 3, 7, NULL'])})",
            ]
        )

    def pairing(self, one, two):
        columns = self.rng.sample("abc", self.rng.choice([1, 2]))
        return " AND ".join(f"{one}.{c} {self.rng.choice(COMPARISONS)} {two}.{c}" for c in columns)

    def on(self, one, two):
        return self.pairing(one, two) if self.rng.random() < 0.4 else self.test(0, one, two)

    def subquery_test(self, depth, x, outer):
        pick, r = self.rng.choice, self.name()
        plain = self.pairing(r, outer[0])
        rows = f"FROM {self.relation(depth)} {r} WHERE {pick([plain, self.test(0, r, pick([r, *outer]))])}"
        return pick(
            [
                f"{pick(['', 'NOT '])}EXISTS ({rows})",
                f"{x} {pick(['', 'NOT '])}IN (SELECT {r}.b {rows})",
                f"{x} {pick('<>')} {pick(['ANY', 'ALL'])} (SELECT {r}.c {rows})",
                f"{x} {pick(COMPARISONS)} (SELECT {pick(['max', 'count'])}({r}.a) {rows})",
            ]
        )

    def columns(self, *names):
        return ", ".join(f"{self.value(*names)} AS {column}" for column in "abc")

    def relation(self, depth):
        if depth == 0:
            return self.rng.choice(self.sources)
        pick, r, s = self.rng.choice, self.name(), self.name()
        one = f"{self.relation(depth - 1)} {r}"
        where = f"WHERE {self.test(depth - 1, r)}" if self.rng.random() < 0.5 else ""

        def two():
            return f"{self.relation(self.rng.randrange(depth))} {s}"

        def join():
            after = f"WHERE {self.test(0, r, s)}" if self.rng.random() < 0.5 else ""
            on = self.on(r, s)
            return (
                f"SELECT {self.columns(r, s)} FROM {one} {pick(JOINS)} JOIN {two()} ON {on} {after}"
            )

        def group():
            keys = pick(
                ["a, b", "a, b", "ROLLUP (a, b)", "CUBE (a, b)", "GROUPING SETS ((a, b), (a))"]
            )
            total = pick(
                ["count(*)", "sum(c + 1)", "max(c)", "count(DISTINCT c)", "count(c) FILTER (b > 1)"]
            )
            return f"SELECT a, b, {total}::BIGINT AS c FROM {one} {where} GROUP BY {keys}"

        def window():
            function = pick(["rank()", "sum(c)", "count(*)", "min(b)"])
            over = f"{pick(['', 'PARTITION BY a', 'PARTITION BY a, b'])} {pick(['', 'ORDER BY c'])}"
            return f"SELECT a, b, ({function} OVER ({over}))::BIGINT AS c FROM {one} {where}"

        order = f"{pick('abc')} {pick(['', 'DESC'])} {pick(['', 'NULLS FIRST'])}, a, b, c"
        operation = pick(
            ["UNION", "UNION ALL", "EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL"]
        )
        maker = pick(
            [
                *[join] * 4,
                group,
                group,
                window,
                lambda: f"SELECT {self.columns(r)} FROM {one} {where}",
                lambda: f"FROM {one} WHERE {self.test(depth, r)}",
                lambda: f"FROM {one} {pick(['SEMI', 'ANTI'])} JOIN {two()} ON {self.on(r, s)}",
                lambda: f"FROM {one} {where} {operation} SELECT {self.columns(s)} FROM {two()}",
                lambda: (
                    f"SELECT DISTINCT {pick(['', 'ON (a)'])} * FROM {one} {where} ORDER BY {order}"
                ),
                lambda: (
                    f"FROM {one} {where} ORDER BY {order} LIMIT {pick([1, 4])} OFFSET {pick([0, 2])}"
                ),
                lambda: (
                    f"SELECT a, b, ({self.subquery_test(depth - 1, f'{r}.c', [r])})::BIGINT AS c FROM {one}"
                ),
                lambda: (
                    f"SELECT {self.columns(r, s)} FROM {one} {pick(['', 'LEFT'])} JOIN LATERAL "
                    f"(FROM {two()} WHERE {self.test(0, s, r)} {pick(['', 'ORDER BY a, b, c LIMIT 2'])}) {s} ON true"
                ),
                lambda: f"SELECT min(a) AS a, max(b) AS b, count(*) AS c FROM {one} {where}",
                lambda: f"SELECT a, b, unnest([c, a]) AS c FROM {one} {where}",
            ]
        )
        return f"({maker()})"

    def query(self, table):
        self.sources = [table, table, "(VALUES (1::BIGINT, 2::BIGINT, 2::BIGINT), (3, NULL, 0))"]
        self.sources[2] = f"(FROM {self.sources[2]} v(a, b, c))"
        shared = self.relation(1)
        self.sources.append("shared")
        rows = self.relation(self.rng.choice([1, 2, 2, 3]))
        where = f"WHERE {self.test(0, 'top')}" if self.rng.random() < 0.5 else ""
        kind = self.rng.choice(["", "", "MATERIALIZED"])
        return f"WITH shared AS {kind} {shared} FROM {rows} top {where} ORDER BY ALL"
