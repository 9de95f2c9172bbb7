# A macro drew anew from a view, and refused some sound draws

**Found.** A fixer (a model) left it open: `same((FROM lottery))` was false if the view called `random()`. Testers (models)
found that `sum(nullif(random(), 0)) AS a, a + 1` and a table macro that uses a random subquery twice were refused, though
0.2.0 ran them.

**Cause.** The search for draws read macros, but not views, table macros or a sample in a nested `FROM`. An alias is bound
anew, and its draws got new numbers, so its aggregate no longer matched the first.

**Fix.** The search reads all of those, and asks the host for a view's text. An item's draws get the same numbers each time
that it is bound. A random subquery that a macro's query uses twice becomes a materialized CTE around it. A CTE that
draws is never copied, even if it is `NOT MATERIALIZED`, which is PostgreSQL's rule too.

**Test.** tests/e2e/query/test_random_values.py, and the case of `unmaterialized-draws` in tests/e2e/query/test_engine_patches.py.

**Still refused.** A bare `random()` that a macro uses twice, once in a query or a window. One use there is drawn for
each of its rows, so one value for the call would silently mean something else, and 0.2.0's answer drew twice.

**What the fix broke.** A second independent tester (a model) was refused subqueries that draw nothing: any that read
`query_table`, or a view with a `uuid()` that it did not use. `query_table` now counts only for the views that some text
names. More to the point, a random subquery is no longer refused: its copies are merged into one CTE in the plan. That
leaves a refusal for one that also reads the caller's row, in a macro that is more than a query.
