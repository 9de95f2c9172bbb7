# `mode` and its kin ignored a collation

**Found.** An independent tester (a model). `mode(s COLLATE NOCASE)` counted `a` and `A` apart, as did `histogram`,
`entropy` and the approximate counts.

**Cause.** They hash bytes, and were not among the forms that refuse a collation.

**Fix.** `RefuseCollatedCounts` refuses them, and names `lower`.

**Test.** `test_one_that_counts_by_bytes_refuses_a_collation` in tests/e2e/query/test_exact_aggregates.py.
