# Quantiles, rounding and sums were wrong at their edges

**Found.** An independent tester (a model), from DuckDB's later tests. `approx_quantile` of losses gave 2.2e-308,
`round_even(128.045, 2)` rounded up, and `histogram` of integers rounded its bounds. `round` of a null decimal was 0,
`round` and `fsum` lost infinity, and `bit_count` overflowed.

**Cause.** The digest's maximum started at the least positive float, and a decimal's half was sought in floats. The others
are slips in single functions.

**Fix.** Each at its place.

**What failed.** `round_even` first doubled the value, which a second independent tester (a model) made overflow. It now doubles
only the digits that it drops.

**Cost.** `bit_count` of a `HUGEINT` is a `SMALLINT`, and `histogram` of integers with fractional bounds has keys of
`DOUBLE`.

**Test.** The cases of the patch `wrong-numbers` in tests/e2e/query/test_engine_patches.py.
