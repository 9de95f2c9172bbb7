"""The queries. Each has one right answer, and mixes the columns of a row, so that chunks taken from
two versions or two orderings give another one."""

import functools
import random
from collections.abc import Sequence
from dataclasses import dataclass

from harness.draws import zipf
from torture.sources import GROUP_ROWS, ROW_GROUPS, TABLES, VALUES

HOURS_KEPT = 16
EXTRAS = "COLUMNS('^(hour|[xy].*)$')"  # Whichever of the columns that come and go a version has.


@dataclass(frozen=True)
class Query:
    shape: str
    tables: tuple[str, ...]
    sql: str
    hours: tuple[int, int] | None = None  # The first and the last, if it is limited to some.


def _mix(columns: Sequence[str]) -> str:
    return f"sum(hash({', '.join(columns)}) % 1000003)::BIGINT"


def _mergeable_mix(columns: Sequence[str]) -> str:
    """Hosts keep partial results of this one, and none of `_mix`."""
    mixed = functools.reduce(lambda so_far, column: f"xor({so_far} >> 1, {column})", columns)
    return f"sum({mixed} % 1000003)::BIGINT"


def newest_hour(table: str) -> Query:
    return Query("newest", (table,), f"SELECT max(hour), count(*) FROM {table}")


def count(table: str) -> Query:
    """It needs no chunk."""
    return Query("count", (table,), f"SELECT count(*) FROM {table}")


def counts_of_all(late: bool, first: str) -> Query:
    """It needs no chunk either. If `late`, the host can't tell the second table from the text."""
    second = next(name for name in TABLES if name != first)
    source = f"query_table('{second}')" if late else second
    sql = f"SELECT (SELECT count(*) FROM {first}), (SELECT count(*) FROM {source})"
    return Query("counts", (first, second), sql)


def totals(table: str, columns: Sequence[str], first: int, last: int) -> Query:
    """What it needs does not depend on the data, so it makes one fill."""
    mix = _mergeable_mix if len(columns) % 2 else _mix
    sql = (
        f"SELECT count(*), {mix(['hour', *columns])} FROM {table} "
        f"WHERE hour BETWEEN {first} AND {last}"
    )
    return Query("totals", (table,), sql, (first, last))


def everything(table: str) -> Query:
    return totals(table, ["seq", "symbol", *VALUES], 0, 10**6)


def scan(table: str) -> Query:
    """With the ballast, which is more than a tight budget holds."""
    mix = _mix(["hour", "seq", "symbol", *VALUES])
    return Query("scan", (table,), f"SELECT count(*), {mix} FROM {table}")


def herd(table: str, newest: int) -> Query:
    return totals(table, VALUES[:3], newest - 1, newest)


def crowd(table: str, newest: int) -> Query:
    """Large enough for a far site's hosts to divide."""
    return totals(table, VALUES[:7], newest - 9, newest)


def float_sums(table: str, newest: int) -> str:
    """If each addition were rounded, its last digits would depend on their order."""
    return (
        f"SELECT symbol < 'S006', sum(v0 / 3), avg(v1 / 7) FROM {table} "
        f"WHERE hour > {newest - 6} GROUP BY 1 ORDER BY 1"
    )


def float_terms(table: str, newest: int) -> str:
    """What `float_sums` adds up."""
    return float_sums(table, newest).replace("sum(", "list(").replace("avg(", "list(")


def cold(draw: random.Random, table: str, newest: int) -> Query:
    """Columns and hours that the usual queries are unlikely to have fetched."""
    columns = sorted(draw.sample(["seq", *VALUES], draw.randint(3, 6)))
    last = newest - draw.randrange(4)
    return totals(table, columns, last - draw.randrange(2, 8), last)


def usual(draw: random.Random, table: str, newest: int) -> Query:
    """Zipf over shapes, columns and hours."""
    columns = sorted({zipf(draw, VALUES) for _ in range(2)})
    last = newest - zipf(draw, range(HOURS_KEPT))
    first = last - zipf(draw, range(4))
    within = f"FROM {table} WHERE hour BETWEEN {first} AND {last}"
    seq = last * ROW_GROUPS * GROUP_ROWS + draw.randrange(ROW_GROUPS * GROUP_ROWS)
    listed = ", ".join(columns)
    shape = zipf(draw, ["totals", "groups", "rows", "top", "join", "extras"])
    if shape == "totals":
        return totals(table, columns, first, last)
    if shape == "join":
        other = next(name for name in TABLES if name != table)
        sql = (
            f"SELECT count(*), {_mix([f'a.{columns[0]}', 'b.v0'])} FROM (FROM {table} WHERE hour = "
            f"{last}) a JOIN (FROM {other} ORDER BY hour DESC, seq LIMIT 500) b "
            "ON a.seq % 2400 = b.seq % 2400"
        )
        return Query(shape, (table, other), sql)
    sql = {
        "groups": f"SELECT symbol < 'S006', {_mergeable_mix(['seq', *columns])} {within} "
        "GROUP BY 1 ORDER BY 1",
        "rows": f"SELECT seq, symbol, {listed} FROM {table} "
        f"WHERE seq BETWEEN {seq} AND {seq + 2} ORDER BY seq",
        "extras": f"SELECT any_value(alias({EXTRAS})), {_mix(['seq', EXTRAS])} {within}",
        "top": f"SELECT seq, {listed} {within} ORDER BY {columns[0]}, seq LIMIT 3",
    }[shape]
    return Query(shape, (table,), sql, (first, last))
