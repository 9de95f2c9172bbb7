"""A made-up table with columns of many types, whose files are each encoded in another way."""

import decimal

import numpy as np
import pyarrow as pa

from support.sql import publish_rows

FILE_ROWS = 24_000
ODD_DOUBLES = [0.0, -0.0, np.nan, np.inf, -np.inf, 5e-324, 1e300, -1e300, 2.0, 1e-40]
DIFFERENCES = dict.fromkeys(["id", "ts", "micros", "size", "lot", "big"], "DELTA_BINARY_PACKED")
# Pages that end inside a vector, dictionaries that overflow into plain pages, and so on.
WRITERS = (
    {},
    {"dictionary_pagesize_limit": 3000, "data_page_size": 700, "write_batch_size": 333},
    {"use_dictionary": False, "compression": "zstd", "data_page_version": "2.0"},
    {"compression": "none", "data_page_version": "2.0", "store_decimal_as_integer": True},
    {
        "use_dictionary": False,
        "column_encoding": DIFFERENCES | {"noise": "BYTE_STREAM_SPLIT", "name": "DELTA_BYTE_ARRAY"},
        "data_page_size": 2000,
        "write_batch_size": 777,
    },
    {"compression": "gzip", "row_group_size": 450},
    {"compression": "zstd", "data_page_size": 100, "write_batch_size": 61},
)


def _decimals(units, digits, scale, mask=None):
    exact = decimal.Context(prec=40)
    values = [exact.scaleb(int(unit), -scale) for unit in units]
    return pa.array(values, pa.decimal128(digits, scale), mask=mask)


def mixed_rows(part):
    """Part 3 is sorted by symbol, and part 1 lies before 1970."""
    random, count = np.random.default_rng(part), FILE_ROWS
    ids = part * count + np.arange(count)

    def nulls(share):
        """Scattered, and in one long run."""
        return (random.random(count) < share) | (ids // 2500 % 9 == random.integers(9))

    def sometimes(share, odd, usual):
        return np.where(random.random(count) < share, random.choice(odd, count), usual)

    symbol = np.minimum(random.zipf(1.3, count), 300)
    symbol = np.sort(symbol) if part == 3 else symbol
    nanos = (-1 if part == 1 else 1) * 1_800_000_000 * 10**9 + ids * 40_000_000
    nanos += random.integers(0, 40_000_000, count)
    cents = random.integers(1, 3000, count) * symbol
    names = ["", "é", "twelve chars", "thirteen char", *(f"option {n:020}" for n in range(700))]
    columns = {
        "id": ids,
        "ts": pa.array(nanos, pa.timestamp("ns")),
        "zoned": pa.array(nanos, pa.timestamp("ns", "UTC"), mask=nulls(0.01)),
        "micros": pa.array(nanos // 1000, pa.timestamp("us"), mask=nulls(0.3)),
        "millis": pa.array(nanos // 10**10 * 10**4, pa.timestamp("ms")),
        "day": pa.array(random.integers(20_000, 20_009, count, np.int32), pa.date32()),
        "symbol": [f"S{n}" for n in symbol],
        "name": pa.array(random.choice(names[part % 2 * 2 :], count), mask=nulls(0.1)),
        "flag": pa.array(random.random(count) < 0.3, mask=nulls(0.1)),
        "tiny": pa.array(random.integers(-5, 6, count, np.int8), mask=nulls(0.02)),
        "short": pa.array(random.integers(-30_000, 30_000, count, np.int16), mask=nulls(0.5)),
        "lot": pa.array(random.integers(0, 40_000, count, np.int32), mask=nulls(0.05)),
        "count": random.integers(0, 2**32, count, np.uint32),
        "size": 100 * random.geometric(0.3, count),
        "big": pa.array(
            random.integers(-(2**62), 2**62, count) >> random.integers(0, 9) * 6, mask=nulls(0.1)
        ),
        "price": cents / 100,
        "bid": pa.array((cents - 1) / 100, mask=nulls(0.2)),
        "noise": random.normal(size=count) * 10.0 ** (ids // 5000 % 7 * 9 - 25),
        "odd": pa.array(sometimes(0.001, ODD_DOUBLES, random.normal(size=count)), mask=nulls(0.1)),
        "zero": random.choice([0.0, -0.0, 1.0], count),
        "ratio": pa.array(random.random(count, np.float32), mask=nulls(0.1)),
        "strike": _decimals(random.integers(0, 30, count) * 2500, 9, 3),
        "premium": _decimals(cents * 50, 12, 4, nulls(0.2)),
        "wide": _decimals(sometimes(0.0002, [10**24, -(10**22)], cents), 30, 2, nulls(0.1)),
    }
    rows = pa.table(columns)
    required = [field.with_nullable(field.name not in ("size", "symbol")) for field in rows.schema]
    return rows.cast(pa.schema(required))


def publish_mixed(cluster, folder, name, *flags):
    """Returns the table's rows."""
    parts = [mixed_rows(part) for part in range(len(WRITERS))]
    for rows, options in zip(parts, WRITERS, strict=True):
        publish_rows(cluster, folder, name, rows, *flags, **({"row_group_size": 13_000} | options))
    return pa.concat_tables(parts)
