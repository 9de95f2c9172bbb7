# A filter on random() changed the rows that it kept

**Found.** An independent tester (a model) sampled the result of `lag`, and got the steps between the sampled rows.

**Cause.** Four passes moved or copied the filter: below windows and groups, above joins, and into CTEs. `CASE` and `IN`
also drew once for each value.

**Fix.** Such a filter now stays where it is written, and the operand is drawn once.

**Test.** The cases of `volatile-filters-stay` and `drawn-once` in tests/e2e/test_engine_patches.py.
