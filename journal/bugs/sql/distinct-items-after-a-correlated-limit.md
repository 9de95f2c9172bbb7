# `DISTINCT` items went by value after a correlated `LIMIT`

**Found** by an independent tester (a model). `string_agg(DISTINCT venue, '')` over each symbol's last three trades did not follow the subquery's sort.

**Cause.** The engine turns such a sort and limit into a rank and a filter, so no sort was left in the plan.

**Fix.** `FollowsASort` counts that rank as a sort. `PromisedOrderOf` must not, since windows rely on it for the order in which rows arrive.

A second tester (a model) showed that this also counted the sort that our patch makes up for a `LIMIT` over `unnest`. That sort now has a mark.

The first tester's other form has a subquery in a `WHERE` above the sort. That is a join, which ends the order, as docs/sql.md says.

**Open.** A sort in an outer CTE, or in an uncorrelated part of a union, is hidden by the join that the engine makes of the subquery. Its test is in
tests/e2e/query/test_open_engine.py.

**Test.** `test_distinct_items_go_by_value_after_a_correlated_limit`.

**Later.** We removed the rule itself. An aggregate's `DISTINCT` items now always go by value unless the call has an `ORDER BY`,
which ends the open case too. [The record of correlated order](correlated-order.md#the-patch-is-gone) has the reasons.
