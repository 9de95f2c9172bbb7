"""Checks a host's answer against DuckDB's."""

import re

import duckdb
import numpy as np
import pyarrow as pa

from bench.ticks import same_rows

LIMITED = re.compile(
    r"(?P<body>.*?)(?: ORDER BY (?P<order>.*))? LIMIT (?P<limit>\d+)(?: OFFSET (?P<offset>\d+))?;?"
)
# Such rows have just one right order.
REPLAY = re.compile(r"ORDER BY (sym, )?ts$")
# A larger answer is first compared without making Python objects of it.
LISTED_ROWS_MAX = 10_000
Row = tuple[object, ...]


def _plain(table: pa.Table) -> pa.Table:
    """With one type for times and one for text, and with floats last."""
    columns = [
        column.cast(pa.timestamp("ns", column.type.tz)).cast(pa.int64())
        if pa.types.is_timestamp(column.type)
        else column.cast(pa.string())
        if pa.types.is_large_string(column.type)
        else column
        for column in table.columns
    ]
    columns.sort(key=lambda column: pa.types.is_floating(column.type))
    return pa.table(columns, names=[str(i) for i in range(len(columns))])


def _sorted(table: pa.Table) -> pa.Table:
    """In one order, which the last digits of floats don't decide."""
    plain = _plain(table)
    return plain.sort_by([(name, "ascending") for name in plain.column_names])


def _rows(table: pa.Table) -> list[Row]:
    return list(zip(*(column.to_pylist() for column in _sorted(table).columns), strict=True))


def _same_column(got: pa.ChunkedArray, expected: pa.ChunkedArray) -> bool:
    if not pa.types.is_floating(expected.type):
        return bool(got.cast(expected.type).equals(expected))
    close = np.allclose(got.to_numpy(), expected.to_numpy(), 1e-9, 1e-6, equal_nan=True)
    return close and got.is_null().equals(expected.is_null())


def _same_columns(got: pa.Table, expected: pa.Table) -> bool:
    pairs = zip(got.columns, expected.columns, strict=True)
    return len(got) == len(expected) and all(_same_column(*pair) for pair in pairs)


def check(sql: str, got: pa.Table, expected: pa.Table, rival: duckdb.DuckDBPyConnection) -> None:
    """Where a LIMIT cuts through a tie, any of the rows that tie will do."""
    if REPLAY.search(sql):
        assert _same_columns(_plain(got), _plain(expected)), f"wrong rows or order for {sql}"
        return
    if len(expected) > LISTED_ROWS_MAX and (
        _plain(got).equals(_plain(expected)) or _same_columns(_sorted(got), _sorted(expected))
    ):
        return
    rows = _rows(got)
    if same_rows(rows, _rows(expected)):
        return
    parts = LIMITED.fullmatch(sql)
    assert parts and len(rows) == len(expected), f"wrong answer to {sql}"
    window, offset = f"OVER (ORDER BY {parts['order'] or 'NULL'})", int(parts["offset"] or 0)
    allowed = (
        f"{parts['body']} QUALIFY rank() {window} <= {offset + int(parts['limit'])}"
        f" AND count(*) {window} > {offset}"
    )
    rival.register("answer", got)
    strays = rival.execute(f"FROM answer EXCEPT ALL ({allowed})").fetchall()
    assert not strays, f"wrong answer to {sql}"
