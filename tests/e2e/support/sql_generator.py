"""Seeded tables and queries, with constants drawn from the data so that they land on bounds."""

import datetime
import decimal
import random

import pyarrow as pa
import pyarrow.parquet as pq

# Each has a change of offset near one of the starts: of an hour, half an hour, or at midnight.
ZONES = ["UTC", "America/New_York", "Australia/Lord_Howe", "America/Havana", "Asia/Kathmandu"]
STARTS = ["2026-10-30", "2026-03-06", "2026-04-03", "2026-12-29", "2026-01-28", "1969-12-29"]
EPOCH = datetime.datetime(1970, 1, 1)
LONG_PREFIX = "é" * 40 + "x" * 200

TYPES = {
    "id": pa.int64(),
    "ts": pa.timestamp("us", "UTC"),
    "ts_local": pa.timestamp("us"),
    "ns": pa.timestamp("ns", "UTC"),
    "ns_local": pa.timestamp("ns"),
    "day": pa.date32(),
    "small": pa.int16(),
    "unsigned": pa.uint64(),
    "money": pa.decimal128(12, 2),
    "wide": pa.decimal128(30, 6),
    "price": pa.float64(),
    "ratio": pa.float32(),
    "symbol": pa.string(),
    "note": pa.string(),
    "flag": pa.bool_(),
    "late": pa.int32(),
    "pair": pa.struct([("a", pa.int32()), ("b", pa.list_(pa.string()))]),
}
INSTANTS = ["ts", "ns"]
TIMES = [*INSTANTS, "ts_local", "ns_local"]
NUMBERS = ["id", "small", "unsigned", "money", "wide", "price", "ratio", "late", "pair.a"]
PLAIN = [*TIMES, *NUMBERS, "day", "symbol", "note", "flag"]
# What the first files have instead; the table widens when a later one arrives.
NARROW = {"small": pa.int8(), "money": pa.decimal128(9, 2)}


def _row(rng, number, micros):
    trend = number // 40
    floats = [float("nan"), float("inf"), -float("inf"), 0.0, -0.0]
    return {
        "id": number,
        "ts": micros,
        "ts_local": micros,
        # Whole microseconds, which plain DuckDB can hold. test_nanoseconds.py checks the digits.
        "ns": micros * 1000,
        "ns_local": micros * 1000,
        "day": micros // 86_400_000_000,
        "small": (trend * 7 + rng.randint(-3, 3)) % 200 - 100,
        "unsigned": 2**63 + (trend - 20) * 2**57 + rng.randint(0, 5),
        "money": decimal.Decimal(trend * 100 + rng.randint(-2050, -1950)).scaleb(-2),
        "wide": decimal.Decimal((20 - trend) * 10**24 + rng.randint(0, 9)).scaleb(-6),
        "price": rng.choice(floats) if rng.random() < 0.01 else trend - 15 + rng.random(),
        "ratio": rng.choice(floats) if trend % 9 == 4 else (trend - 10) / 10,
        "symbol": rng.choice(["", "A", "AB", "b", "Ü", "\U0010ffff"]) + str(trend % 5),
        "note": f"{LONG_PREFIX}{trend:03}{rng.randint(0, 9)}",
        "flag": trend % 3 == 0 or rng.random() < 0.02,
        "late": trend,
        "pair": {"a": trend, "b": [str(number)] * (number % 3)},
    }


def _rows(rng, count):
    start = datetime.datetime.fromisoformat(rng.choice(STARTS))
    micros = (start - EPOCH) // datetime.timedelta(microseconds=1)
    rows, blank = [], set()
    for number in range(count):
        micros += rng.choice([0, 1, 60_000_000, 300_000_000, 300_000_000, 900_000_000])
        if number % 50 == 0:
            blank = {name for name in TYPES if rng.random() < 0.05}
        row = _row(rng, number, micros)
        for name in list(row)[1:]:
            if name in blank or rng.random() < 0.01:
                row[name] = None
        rows.append(row)
    return rows


def write_table(rng, folder, count=1600, files=8):
    """Returns the files, in the order to publish them, and all their rows as the table has them."""
    rows, paths = _rows(rng, count), []
    for number in range(files):
        part = rows[number * count // files : (number + 1) * count // files]
        types = dict(TYPES)
        if number < 2:
            types |= NARROW
            del types["late"]
            for row in part:
                row["late"] = None
        fields = list(types.items())
        if number > 0:
            rng.shuffle(fields)
        paths.append(folder / f"{folder.name}-{number}.parquet")
        pq.write_table(
            pa.Table.from_pylist(part, pa.schema(fields)),
            paths[-1],
            row_group_size=rng.choice([3, 10, 25, 1000]),
            write_statistics=rng.random() < 0.7,
            use_dictionary=rng.random() < 0.5,
            compression=rng.choice(["none", "snappy", "zstd"]),
            data_page_version=rng.choice(["1.0", "2.0"]),
        )
    return paths, pa.Table.from_pylist(rows, pa.schema(TYPES.items()))


class Queries:
    """`sample(expression)` gives a literal for one of the values that the expression takes."""

    def __init__(self, rng: random.Random, sample):
        self.rng = rng
        self.sample = sample
        self.plainly = {}  # For a query that plain DuckDB can get wrong, one that means the same.

    def time_expression(self):
        pick = self.rng.choice
        column, zone = pick(TIMES), pick(ZONES)
        interval = pick(["1 HOUR", "1 DAY", "1 MONTH", "90 MINUTE", "7 DAY"])
        field = pick(["year", "month", "day", "hour", "quarter", "week", "isodow", "minute"])
        return pick(
            [
                f"{column}::DATE",
                f"{column}::TIMESTAMP",
                f"{column}::TIMESTAMPTZ",
                f"{pick(['ts_local', 'ns_local'])}::TIME",
                f"{field}({column})",
                f"date_part('{field}', {column})",
                f"date_trunc('{pick(['hour', 'day', 'week', 'month'])}', {column})",
                f"time_bucket(INTERVAL {interval}, {column})",
                f"time_bucket(INTERVAL {interval}, {pick(INSTANTS)}, '{zone}')",
                f"({column} AT TIME ZONE '{zone}')",
                f"({column} AT TIME ZONE '{zone}')::DATE",
                f"({pick(INSTANTS)} AT TIME ZONE '{zone}')::TIME",
                f"({column} {pick('+-')} INTERVAL {interval})",
                f"epoch_ms({column})",
                f"date_diff('{pick(['hour', 'day', 'month'])}', {column}, DATE '2026-11-01')",
                f"strftime({column}, '{pick(['%Y-%m-%d', '%d/%m'])}')",
                f"(day + INTERVAL {interval})",
                f"{field}(day)",
            ]
        )

    def number_expression(self):
        pick = self.rng.choice
        column = pick(NUMBERS)
        return pick(
            [
                f"({column} {pick([*'+-*/%', '//'])} {pick(['3', '-2', '0', '0.5'])})",
                f"(7 {pick('-/')} {column})",
                f"{pick(['floor', 'ceil', 'round', 'abs'])}({column})",
                f"TRY_CAST({column} AS {pick(['TINYINT', 'FLOAT', 'DECIMAL(4,1)', 'BOOLEAN'])})",
                f"{column}::{pick(['DOUBLE', 'VARCHAR'])}",
                f"coalesce({column}, {pick(['0', 'small'])})",
            ]
        )

    def expression(self):
        roll = self.rng.random()
        if roll < 0.4:
            return self.rng.choice(PLAIN)
        return self.time_expression() if roll < 0.8 else self.number_expression()

    def comparison(self):
        pick, value = self.rng.choice, self.expression()
        negation = pick(["", "", "NOT "])
        roll = self.rng.random()
        if roll < 0.55:
            operator = pick(["=", "=", "<", "<=", ">", ">=", "<>", "IS DISTINCT FROM"])
            return f"{value} {operator} {self.sample(value)}"
        if roll < 0.7:
            return f"{value} {negation}BETWEEN {self.sample(value)} AND {self.sample(value)}"
        if roll < 0.85:
            items = ", ".join(self.sample(value) for _ in range(pick([1, 2, 3, 8])))
            return f"{value} {negation}IN ({items})"
        if roll < 0.92:
            return f"{value} IS {negation}NULL"
        return pick(
            ["flag", "NOT flag", "symbol LIKE 'A%'", "small < late", "ts > now()", "ns < now()"]
        )

    def condition(self, depth=2):
        roll = self.rng.random()
        if depth == 0 or roll < 0.55:
            return self.comparison()
        if roll < 0.65:
            return f"NOT ({self.condition(depth - 1)})"
        joint = self.rng.choice(["AND", "AND", "OR"])
        return f"({self.condition(depth - 1)} {joint} {self.condition(depth - 1)})"

    def source(self, table):
        return f"{table} WHERE {self.condition()}" if self.rng.random() < 0.8 else table

    def order(self, key):
        return (
            f"{key} {self.rng.choice(['ASC', 'DESC'])} {self.rng.choice(['', '', 'NULLS FIRST'])}"
        )

    def query(self, table):
        """Returns SQL whose rows, and their order, are fully determined."""
        pick, key, column = self.rng.choice, self.expression(), self.rng.choice(PLAIN)
        one, two = self.source(table), self.source(table)
        limit = f"LIMIT {pick([1, 2, 7, 60])} OFFSET {pick([0, 0, 5])}"
        join = pick(["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "SEMI JOIN", "ANTI JOIN"])
        few = f"(SELECT {key} AS k FROM {two} ORDER BY hash(id) LIMIT {pick([1, 3, 20])})"
        operator = pick(["=", "=", "<", ">="])
        # Rows keep the table's order, except through the join that a long IN list becomes.
        in_order = f"{one} ORDER BY id" if " IN (" in one else one
        return pick(
            [
                f"SELECT {', '.join(TYPES)} FROM {in_order}",
                f"SELECT id, {key} FROM {in_order}",
                f"SELECT id, pair.b FROM {in_order} {limit}",
                f"SELECT count(*) FROM {one}",
                f"SELECT count({column}), sum(money), sum(id) FROM {one}",
                f"SELECT symbol, count(*), max({column}) FROM {one} GROUP BY ALL ORDER BY ALL",
                f"SELECT min({key}), max({key}) FROM {one}",
                f"SELECT count(*), max({column}), arg_min({column}, id) FROM {one}",
                f"SELECT arg_max({column}, id) FROM {one}",
                f"SELECT {key} AS k FROM {one} ORDER BY {self.order('k')} {limit}",
                f"SELECT id, {column} FROM {one} ORDER BY {self.order(key)}, id DESC {limit}",
                f"SELECT id FROM (SELECT * FROM {one} UNION ALL SELECT * FROM {two}) "
                f"ORDER BY {self.order(column)}, id {limit}",
                f"SELECT count(*), sum(a.id), sum(b.id) FROM (FROM {one}) a JOIN (FROM {two}) b "
                f"ON a.{column} = b.{column}",
                f"SELECT count(*), sum(id) FROM (FROM {one}) {join} {few} ON {key} {operator} k",
                f"SELECT id FROM (FROM {one}) {join} {few} ON {key} = k "
                f"ORDER BY {self.order(column)}, id {limit}",
                f"SELECT count(*), sum(id) FROM (FROM {one} ORDER BY id DESC LIMIT 300) "
                f"JOIN {few} ON {key} = k",
                f"SELECT count(*), sum(id) FROM {table} "
                f"WHERE {key} >= (SELECT max({key}) FROM {two})",
                f"WITH c AS (FROM {one}) SELECT count(*), sum(id) FROM c "
                f"WHERE {key} IN (FROM {few}) "
                f"OR id = (SELECT min(id) FROM c)",
                f"SELECT a.id, b.id FROM (FROM {one}) a ASOF JOIN (FROM {two}) b "
                f"ON a.symbol = b.symbol AND a.id > b.id ORDER BY ALL",
            ]
        )
