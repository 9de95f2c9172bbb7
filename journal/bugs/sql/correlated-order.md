# A correlated LIMIT lost the order of its input

**Found.** An independent tester (a model) got an arbitrary trade from `(FROM recent(s.sym) LIMIT 1)`, where the macro
sorts, and an arbitrary element from `unnest` with a `LIMIT`.

**Cause.** A correlated subquery runs for all its outer rows at once, and its `LIMIT` becomes a window. That had an order
only if `ORDER BY` stood right beside the `LIMIT`.

**Fix.** With the patch `correlated-order`, a step before that passes the keys of a sort, or the places in a list, up
through projections, filters, CTEs and lateral joins. A `LIMIT` there sorts by them, and so do `list`, `string_agg`, `first` and `last`.

**Test.** Its cases are now in tests/e2e/query/test_correlated_order.py. 698 generated statements also agreed with PostgreSQL.

**Cost.** Such an aggregate now sorts its rows, which [at first did not spill](sorted-aggregates-do-not-fit.md).

## The patch is gone

The patch sorted the items of tied rows by their places before the keys that break ties, so `unnest` gave `[1, 3, 2, 4]` for
the rows `[1, 2]` and `[3, 4]`. It was older than `plan/row_order`, which works out the order of any part of a plan, and the two disagreed.

| Option | Result |
|---|---|
| Add the ties to the patch | Two pieces of code would still have to agree on every operator |
| Delete it, and refuse a correlated `LIMIT`, `list` or `first` that has no `ORDER BY` | This was our plan, since we guessed that nothing else kept their order. It would refuse `(SELECT name FROM symbols s WHERE s.id = t.id LIMIT 1)` and most uses of `ARRAY(SELECT ...)`. |
| Delete it, and refuse nothing | We chose this. The engine turns a correlated subquery into joins, windows and groups, and `plan/row_order` already orders those. |

Without the patch, its own twelve cases still passed. We then generated 5,000 correlated queries of up to four steps, and compared them with a
row-by-row model. Two failed, by a bug that 0.5.0 also has: after a correlated `ORDER BY ... LIMIT`, ties in a second sort or window went in
the table's order. The engine ranks such rows and does not sort them, and the next operator took the order in which they came for
their order. That window now says that its rows are out of order. With that, 12,000 generated queries agreed.

`DISTINCT` items had a rule of their own: they followed a sorted subquery, which a correlated subquery's join could hide. They now always go by
value, as in PostgreSQL. A call's own `ORDER BY` gives another order.

The tests are tests/e2e/query/test_correlated_order.py, and `CorrelatedSubqueriesFollowTheManual` in src/query/row_order_test.cc.
