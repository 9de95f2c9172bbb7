# A correlated LIMIT lost the order of its input

**Found.** An independent tester (a model) got an arbitrary trade from `(FROM recent(s.sym) LIMIT 1)`, where the macro
sorts, and an arbitrary element from `unnest` with a `LIMIT`.

**Cause.** A correlated subquery runs for all its outer rows at once, and its `LIMIT` becomes a window. That had an order
only if `ORDER BY` stood right beside the `LIMIT`.

**Fix.** With the patch `correlated-order`, a step before that passes the keys of a sort, or the places in a list, up
through projections, filters, CTEs and lateral joins. A `LIMIT` there sorts by them, and so do `list`, `string_agg`, `first` and `last`.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py. 698 generated statements also agreed with PostgreSQL.

**Cost.** Such an aggregate now sorts its rows, which [at first did not spill](sorted-aggregates-do-not-fit.md).
