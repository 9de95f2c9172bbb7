# A filter on random() changed the rows that it kept

**Found.** An independent tester (a model) sampled the result of `lag`, and got the steps between the sampled rows.

**Cause.** Four passes moved or copied the filter: below windows and groups, above joins, and into CTEs. `CASE` and `IN`
also drew once for each value.

**Fix.** Such a filter now stays where it is written, and the operand [is drawn once](pasted-draws.md).

**Test.** The cases of `volatile-filters-stay` and `drawn-once` in tests/e2e/query/test_engine_patches.py.

**What the fix missed, and broke.** A condition with `random()` in the `ON` of an inner join that had no key was still
moved to one side. It now stays above the join. And `FROM a, b WHERE a.k = b.k + floor(random() * 2)` had become a cross
product, which took 20 s for 30,000 rows a side. An equality between two sides of an inner join is again its key, as it
is in `ON`.
