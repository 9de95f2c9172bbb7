# An excluded outlier wrapped a bound, and pruning lost rows

**Found.** An independent tester (a model). With one size of 2147483647, `size < 1000000 AND size * 100 > 50000` counted
0 rows for 1,497.

**Cause.** The first condition let the optimizer drop the product's check for overflow. Pruning then ran that product on
the stored maximum. A join narrows the statistics in the same way, and `max` and top rows use the same bounds.

**Fix.** Arithmetic is bound afresh before it is run on a bound, so an overflow there means "unknown". We read every
other place in which the engine swaps a function by statistics. Those of text are never run on bounds, and `abs` has
code of our own.

**Cost.** A row group with such an outlier is fetched.

**Test.** tests/e2e/query/test_outliers.py.
