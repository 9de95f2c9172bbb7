"""The four shapes of query that the fleet asks, each with its SQL and its right answer."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field, fields
from typing import Any

from bench.fleet import totals
from harness.draws import zipf

# What `totals.of_file` found in each file that a table has of the question's hours.
Files = Callable[[str], list[dict[str, Any]]]


def _sums(parts: list[dict[str, int]], columns: list[str]) -> list[int | None]:
    sums = (sum(part[name] for part in parts) if parts else None for name in columns)
    return [sum(part["rows"] for part in parts), *sums]


@dataclass(frozen=True)
class Question:
    shape: str  # totals, symbol, top or join
    tables: list[str]  # Two for a join.
    columns: list[str]
    hours: tuple[int, int]  # The first, and the one after the last.
    symbols: list[str] = field(default_factory=list)

    @classmethod
    def of_record(cls, record: dict[str, Any]) -> "Question":
        return cls(**{each.name: record[each.name] for each in fields(cls)})

    def sql(self) -> str:
        wanted = totals.condition(range(*self.hours))
        if self.symbols:
            wanted += f" AND {totals.among(self.symbols)}"
        first, last = (f"{self.tables[place]} WHERE {wanted}" for place in (0, -1))
        if self.shape == "top":
            return totals.top(self.columns[0], first)
        if self.shape == "join":
            left, right = map(totals.term, self.columns)
            return (
                "SELECT symbol, count(*), sum(term + total)::BIGINT "
                f"FROM (SELECT symbol, {left} AS term FROM {first}) "
                f"JOIN (SELECT symbol, sum({right}) AS total FROM {last} GROUP BY symbol) "
                "USING (symbol) GROUP BY symbol ORDER BY symbol"
            )
        return f"SELECT {totals.terms(self.columns)} FROM {first}"

    def rows(self, files: Files) -> list[list[Any]]:
        def of_symbol(table: str, symbol: str) -> list[dict[str, int]]:
            return [file["symbols"][symbol] for file in files(table) if symbol in file["symbols"]]

        table = self.tables[0]
        if self.shape == "totals":
            return [_sums(files(table), self.columns)]
        if self.shape == "symbol":
            return [_sums(of_symbol(table, self.symbols[0]), self.columns)]
        if self.shape == "top":
            best = (row for file in files(table) for row in file["tops"][self.columns[0]])
            return sorted(best, key=lambda row: (-row[0], row[1]))[: totals.TOP_ROWS]
        rows = []
        for symbol in sorted(self.symbols):
            (count, left), (matches, right) = (
                _sums(of_symbol(name, symbol), [column])
                for name, column in zip(self.tables, self.columns, strict=True)
            )
            if count and matches:
                rows.append([symbol, count, (left or 0) + count * (right or 0)])
        return rows


def total_of(table: str, columns: list[str], hours: range) -> Question:
    return Question("totals", [table], columns, (hours.start, hours.stop))


def draw_hours(draw: random.Random, hours: range) -> range:
    """Up to eight hours. Recent and short spans are likelier."""
    stop = hours.stop - zipf(draw, range(len(hours)))
    return range(max(hours.start, stop - 1 - zipf(draw, range(8))), stop)


def draw_question(draw: random.Random, tables: list[str], hours: range) -> Question:
    """Half are totals, a fifth of one symbol, and the rest top-N queries and joins alike."""

    def some(items: list[str], draws: int) -> list[str]:
        return sorted({zipf(draw, items) for _ in range(draws)})

    span = (hours.start, hours.stop)
    shape = draw.choices(["totals", "symbol", "top", "join"], [50, 20, 15, 15])[0]
    if shape == "totals":
        return Question(shape, tables[:1], some(totals.COLUMNS, 3), span)
    if shape == "top":
        return Question(shape, tables[:1], some(totals.TOP_COLUMNS, 1), span)
    if shape == "symbol":
        columns = some(totals.SYMBOL_COLUMNS, 2)
        return Question(shape, [draw.choice(tables)], columns, span, some(totals.SYMBOLS, 1))
    columns = [zipf(draw, totals.SYMBOL_COLUMNS) for _ in range(2)]
    return Question(shape, [tables[0], tables[-1]], columns, span, some(totals.SYMBOLS, 3))
