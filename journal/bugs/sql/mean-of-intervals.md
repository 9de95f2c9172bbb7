# The mean of intervals was too large

**Found.** An independent tester (a model) got 500,124 µs as the mean of latencies near 125 µs.

**Cause.** The engine added the remainder of the division to the quotient.

**Fix.** The patch `mean-of-intervals` divides in 128 bits and rounds to the nearest microsecond.

**Test.** tests/e2e/query/test_statistics.py compares plain, grouped and windowed means with Python's fractions. Plain DuckDB
has the same fault, so the differential tests could not see it.

One tester's script still shows 248 for a mean of 249 µs. The mean is right. The script takes
`floor(extract(epoch FROM mean) * 1e6)`, and as doubles `249 / 1e6 * 1e6` is 248.99999999999997.
