# Three late finds in SQL

Independent testers (models) found these. All were open in 0.5.0, with expected failures in tests/e2e/query/test_open_engine.py and
tests/e2e/host/test_open_hosts.py.

| Bug | Cause | Why it is open |
|---|---|---|
| In a correlated subquery, `unnest` interleaves the items of tied rows | `correlated-order.patch` sorts by an item's index before the keys that break ties | It is fixed now: [the patch is gone](correlated-order.md#the-patch-is-gone) |
| `coalesce(lead(ts) OVER w, 'infinity')` fails over computed nanoseconds. 0.4.0 answered. | The guard against far times can't tell a written infinity from one that stands for a far time | Guarding the operand would refuse far times that are only compared |
| A window's `string_agg(DISTINCT ...)` runs out of memory. 0.4.0 answered. | To order its items, it is now made of a list for each row | The old form gave them in any order |
