# The parts of a nested `UNION ALL` came out of turn

**Found.** An independent tester (a model). In `a UNION ALL (b UNION ALL c)`, the rows of c came before those of b.

**Cause.** The engine numbered a part's batches after those of the unions inside it.

**Fix.** The patch `union-order` numbers them between its two parts. The same mistake had another form: one grouped part
made the engine give up the order of the whole union, so that `groups UNION ALL (FROM t ORDER BY x)` lost its sort. A
union now has an order if either part has, and its parts reach a result or a CTE in turn.

**Cost.** The last pipelines of such parts no longer run side by side. Where one part is a join and the other has an
order, the join's probe has one thread.

**Test.** tests/e2e/query/test_limits_and_unions.py.
