"""Generated tick files, queries on them, what each query needs, and its right answer."""

import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import duckdb
import pyarrow.parquet

from harness.program import LACUNA, Argument, run


@dataclass(frozen=True)
class ByteRange:
    file: Path
    offset: int
    length: int


@functools.cache
def footer(file: Path) -> Any:
    return pyarrow.parquet.read_metadata(file)


def generate(folder: Path, *flags: Argument, **shape: int) -> list[Path]:
    """Returns the files in time order. Keywords are flags of `lacuna generate`."""
    named = [f"--{key.replace('_', '-')}={value}" for key, value in shape.items()]
    run("generate", folder, *named, *flags, timeout=3600)
    return sorted(folder.glob("*.parquet"))


@functools.cache
def keep_encoding(program: Path = LACUNA) -> tuple[str, ...]:
    """The flags with which any release stores a file's own chunks, so that all fetch the same."""
    flag = "--keep-encoding"
    return (flag,) if flag in run("publish", "--help", program=program).stdout else ()


def numeric_columns(file: Path) -> dict[str, int]:
    """The size of each numeric column's first chunk."""
    group = footer(file).row_group(0)
    return {
        field.name: group.column(index).total_compressed_size
        for index, field in enumerate(footer(file).schema.to_arrow_schema())
        if pyarrow.types.is_integer(field.type) or pyarrow.types.is_floating(field.type)
    }


@functools.cache
def time_span(file: Path) -> tuple[datetime, datetime]:
    """Whole microseconds, the second being just past the file's last row."""
    span = duckdb.connect().execute(
        "SELECT make_timestamp(epoch_us(min(ts))), make_timestamp(epoch_us(max(ts))) "
        "FROM read_parquet(?)",
        [str(file)],
    )
    first, last = span.fetchall()[0]
    return first, last + timedelta(microseconds=1)


def same_rows(got: Sequence[Sequence[Any]], expected: Sequence[Sequence[Any]]) -> bool:
    """Sums of floats depend on the order of addition, so they may differ in their last digits."""

    def same(left: Any, right: Any) -> bool:
        if isinstance(right, float) and left is not None:
            both_nan = math.isnan(float(left)) and math.isnan(right)
            return both_nan or math.isclose(float(left), right, rel_tol=1e-9, abs_tol=1e-6)
        return str(left) == str(right)

    return len(got) == len(expected) and all(
        len(row) == len(right) and all(map(same, row, right))
        for row, right in zip(got, expected, strict=True)
    )


@functools.cache
def _plain_engine() -> duckdb.DuckDBPyConnection:
    return duckdb.connect()


def during(files: Sequence[Path]) -> str:
    start = min(time_span(file)[0] for file in files)
    end = max(time_span(file)[1] for file in files)
    return f"ts >= '{start}' AND ts < '{end}'"


@dataclass(frozen=True)
class Question:
    """Totals of the time and some numeric columns, over files that are adjacent in time."""

    files: tuple[Path, ...]
    columns: tuple[str, ...]

    def sql(self, source: str = "ticks") -> str:
        totals = ", ".join(f"count({name}), sum({name})" for name in self.columns)
        return (
            f"SELECT count(*), sum(epoch_us(ts) % 1000000), {totals} FROM {source} "
            f"WHERE {during(self.files)}"
        )

    @functools.cached_property
    def expected(self) -> list[Any]:
        with _plain_engine().cursor() as plain:
            files = [str(file) for file in self.files]
            return plain.execute(self.sql("read_parquet($1)"), [files]).fetchall()

    @property
    def columns_read(self) -> tuple[str, ...]:
        return ("ts", *self.columns)

    @functools.cached_property
    def ranges(self) -> list[ByteRange]:
        """The chunks that it reads, and their files' footers."""
        ranges = []
        for file in self.files:
            metadata = footer(file)
            size = metadata.serialized_size
            ranges.append(ByteRange(file, file.stat().st_size - 8 - size, size))
            leaves = [metadata.schema.names.index(name) for name in self.columns_read]
            for group in map(metadata.row_group, range(metadata.num_row_groups)):
                for chunk in map(group.column, leaves):
                    start = chunk.dictionary_page_offset or chunk.data_page_offset
                    ranges.append(ByteRange(file, start, chunk.total_compressed_size))
        return ranges

    @property
    def needed_bytes(self) -> int:
        return sum(each.length for each in self.ranges)


class TopRows(Question):
    """The rows with the first column's largest values. It may need less than `ranges`."""

    def sql(self, source: str = "ticks") -> str:
        names = ", ".join(f"{name}::DOUBLE" for name in self.columns)
        return (
            f"SELECT epoch_us(ts), {names} FROM {source} WHERE {during(self.files)} "
            f"ORDER BY {' DESC, '.join(self.columns)} DESC, ts LIMIT 100"
        )


class Join(Question):
    """Totals for the last file's five busiest symbols. It reads `symbol` besides `ranges`."""

    def sql(self, source: str = "ticks") -> str:
        totals = ", ".join(f"sum({name})" for name in self.columns)
        return (
            f"SELECT symbol, {totals} FROM {source} JOIN (SELECT symbol FROM {source} "
            f"WHERE {during(self.files[-1:])} GROUP BY symbol ORDER BY count(*) DESC, symbol "
            f"LIMIT 5) USING (symbol) WHERE {during(self.files)} GROUP BY symbol ORDER BY symbol"
        )
