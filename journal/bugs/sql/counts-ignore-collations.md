# `mode` and its kin ignored a collation

**Found.** An independent tester (a model). `mode(s COLLATE NOCASE)` counted `a` and `A` apart, as did `histogram`,
`entropy` and the approximate counts.

**Cause.** They hash bytes, and were not among the forms that refuse a collation.

**Fix.** Those that give a number follow it, and the others are refused. Refusing all broke `SUMMARIZE`.

**What the first fix missed.** `list_mode` and its kin bind their aggregate inside a scalar function, which the check did not
visit. Trying 26 other calls against `lower()` then showed that `median` and `quantile_disc` sorted by bytes. All are refused now.

**Test.** `test_one_that_counts_by_bytes_refuses_a_collation` in tests/e2e/query/test_exact_aggregates.py.
