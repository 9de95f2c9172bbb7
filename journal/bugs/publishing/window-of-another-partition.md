# A window gave rows the sum of another partition

**Found.** An independent tester (a model), from DuckDB's later tests and issues. With a million partitions, `sum(qty) OVER
(PARTITION BY k ORDER BY ts ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)` of floats was wrong for most rows, as
was any aggregate that depends on order.

**Cause.** All partitions of a hash group were finished in one sort, which numbers them in 16 bits.

**Fix.** They are finished 2,048 at a time.

**Test.** The cases of the patch `wrong-partitions` in tests/e2e/query/test_engine_patches.py.
