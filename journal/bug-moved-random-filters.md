# A filter on random() changed the rows that it kept

**Found.** An independent tester (a model) sampled the result of `lag`, and got the steps between the sampled rows.

**Cause.** Four passes moved or copied the filter: below windows and groups, above joins, and into CTEs. `CASE` and `IN`
also drew once for each value.

**Fix.** Such a filter now stays where it is written, and the operand is drawn once.

**Test.** The cases of `volatile-filters-stay` and `drawn-once` in tests/e2e/test_engine_patches.py.

**Still open.** A macro pastes its argument wherever it is used, so `nullif(random() ..., x)` draws twice, and so does a
`CASE` on `uuid()`. tests/e2e/test_open_engine.py shows it. We tried a lambda to evaluate an operand once, but a lambda can't
hold a subquery or an outer column, and that refused queries that had worked.

A `CASE` on `random()` now picks from a list of its results, so it evaluates every branch. One that can only fail, such as
`ELSE error(...)`, fails the query. That is loud, where the old fault was silent, so we kept it.
