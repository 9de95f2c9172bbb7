"""Seeded ticks with nulls, NaN and ties, and a comparison that allows for rounding."""

import numpy as np
import pyarrow as pa

from support.sql import publish_rows

START_NANOS = 1_799_159_400_000_000_000  # 2027-01-05 14:30 UTC
SYMBOLS = ["A", "B", "a symbol that is too long to be inlined", "D", "E"]


def random_ticks(seed, rows, nanos):
    """In no order, over so many nanoseconds. Only `wild` has NaN and infinities."""
    draw = np.random.default_rng(seed)

    def column(values, kind=None):
        return pa.array(values, kind, mask=draw.random(rows) < 0.03)

    wild = draw.choice([np.nan, np.inf, -np.inf, 0], rows, p=[0.004, 0.002, 0.002, 0.992])
    return pa.table(
        {
            "sym": column(draw.choice(SYMBOLS, rows, p=[0.7, 0.2, 0.08, 0.018, 0.002])),
            "ts": column(START_NANOS + draw.integers(nanos, size=rows), pa.timestamp("ns", "UTC")),
            "x": column(np.round(draw.normal(100, 5, rows), 2)),
            "wild": column(wild + draw.integers(-9, 9, rows)),
            "size": column(draw.integers(-50, 1000, rows)),
            "venue": column(draw.choice(["N", "Q", "a venue with a long name"], rows)),
        }
    )


def publish_ticks(cluster, folder, name, ticks):
    """In two files of several row groups. Returns the rows with an `id` that counts them."""
    ticks = ticks.append_column("id", pa.array(range(len(ticks))))
    for half in (ticks[: len(ticks) // 2], ticks[len(ticks) // 2 :]):
        publish_rows(cluster, folder, name, half, row_group_size=len(ticks) // 7)
    return ticks


def with_integer_times(ticks):
    """For plain DuckDB, which would drop the nanoseconds."""
    return ticks.set_column(1, "ts", ticks["ts"].cast(pa.int64()))


def assert_same(got, expected):
    assert got.shape == expected.shape
    for name, ours, right in zip(got.column_names, got.columns, expected.columns, strict=True):
        if pa.types.is_floating(right.type):
            assert ours.is_null().equals(right.is_null()), name
            np.testing.assert_allclose(ours.to_numpy(), right.to_numpy(), 1e-8, 1e-8, err_msg=name)
        else:
            assert ours.cast(right.type).equals(right), name
