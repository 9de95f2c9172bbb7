# A recursive CTE took the order from the rows that it met

**Found.** An independent tester (a model). With a recursive calendar joined to ticks, a plain `first` and `last` gave
other prices, even above a `GROUP BY`.

**Cause.** So that a list could follow a recursion's steps, we had left out the order wherever a recursion lay below.

**Fix.** For such calls the recursion's rows are numbered as they come, and that number goes through the usual rules.
Only a window straight over a recursion is still not sorted, since one without an end must stream.

**What failed.** At first those numbers also settled the ties of sorts and of the window's other calls, so one column could
change another. A second tester showed that.

**Cost.** The rows of a join are sorted before they are numbered, so an endless recursion under `OVER ()` and `LIMIT` never ends
if it is joined to a table. It first hung [beside a scalar subquery](endless-recursion-beside-a-subquery.md) too.

**Test.** `test_rows_that_meet_a_recursion_keep_their_order` in tests/e2e/query/test_row_order.py.
