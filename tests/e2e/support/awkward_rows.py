"""Rows with uneven keys, nulls and extreme values, and an exact comparison of answers."""

import numpy as np
import pyarrow as pa


def awkward_rows(seed, count):
    rng = np.random.default_rng(seed)

    def holed(values, kind=None, share=0.05):
        return pa.array(values, kind, mask=rng.random(count) < share)

    def uneven(choices):
        return np.minimum(rng.pareto(0.3, count), choices - 1).astype(np.int64)

    def sprinkled(values, *odd):
        return np.where(rng.random(count) < 0.002, rng.choice(odd, count), values)

    def decimals(units, precision, scale):
        return holed(units).cast(pa.decimal128(19, 0)).view(pa.decimal128(precision, scale))

    times = 1_800_000_000 * 10**9 + np.cumsum(rng.integers(0, 10**8, count))
    return pa.table(
        {
            "id": np.arange(count),
            "ts": pa.array(times, pa.timestamp("ns")),
            "scattered": holed(rng.permutation(times) // 1000, pa.timestamp("us", "UTC")),
            "contract": holed([f"contract number {n:07}" for n in uneven(10**6)]),
            "symbol": holed(["x" * (n % 15) + str(n or "") for n in uneven(300)]),
            "side": pa.array(rng.choice(["C", "P", ""], count)),
            "flag": holed(rng.random(count) < 0.3),
            "tiny": holed(rng.integers(-128, 128, count).astype(np.int8)),
            "size": holed(uneven(40_000).astype(np.int32) - 3),
            "day": holed(rng.integers(20_000, 20_040, count).astype(np.int32), pa.date32()),
            "huge": holed(sprinkled(rng.integers(-5, 5, count), -(2**63), 2**63 - 1, 2**53 + 1)),
            "unsigned": holed(rng.integers(0, 4, count).astype(np.uint64) << np.uint64(62)),
            "price": decimals(rng.integers(-500, 90_000, count) * 50, 12, 4),
            "strike": decimals(rng.integers(1, 200, count) * 500, 9, 3),
            "wide": decimals(rng.integers(-9, 9, count), 30, 2),
            "iv": holed(np.round(rng.lognormal(-1, 0.5, count), 3)),
            "wild": holed(
                sprinkled(np.round(rng.normal(0, 9, count)) + 0.0, np.nan, -np.nan, np.inf, -np.inf)
            ),
            "narrow": holed(rng.integers(-50, 50, count).astype(np.float32) / 8),
            "nothing": pa.nulls(count, pa.int64()),
        }
    )


def assert_identical(got, expected, context):
    """In types and in every value, with the signs of zeros."""
    assert got.schema.types == expected.schema.types, context
    assert got.num_rows == expected.num_rows, context
    for place, (ours, theirs) in enumerate(zip(got.columns, expected.columns, strict=True)):
        has_floats = pa.types.is_floating(ours.type) or pa.types.is_list(ours.type)
        same = repr(ours.to_pylist()) == repr(theirs.to_pylist()) if has_floats else ours == theirs
        assert same, (place, context)
