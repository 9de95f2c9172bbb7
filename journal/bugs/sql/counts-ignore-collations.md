# `mode` and its kin ignored a collation

**Found.** An independent tester (a model). `mode(s COLLATE NOCASE)` counted `a` and `A` apart, as did `histogram`,
`entropy` and the approximate counts.

**Cause.** They hash bytes, and were not among the forms that refuse a collation.

**Fix.** Those that give a number follow it, and the others are refused. Refusing all broke `SUMMARIZE`.

**Still open.** `list_mode`, `list_histogram` and `list_entropy` count by bytes.

**Test.** `test_one_that_counts_by_bytes_refuses_a_collation` in tests/e2e/query/test_exact_aggregates.py.
