# What the records say of answers, and we left

| What happens | Where it stands |
|---|---|
| A query that relied on rows coming as a window had sorted them gets the table's order | No promise is broken. 0.3.0's manual gave no order after such a window, and 0.4.0's gives the table's. Nothing in the SQL shows what its author relied on, so a refusal would meet every window without an `ORDER BY`. |
| A narrowed join of three large tables can be refused offline | We could not show it again, with 167 sets of conditions on nine joins. So it has no test, and the manual keeps its caveat. |
| A pinned query with other values of its filter can be refused offline | That follows from [fetching filters first](../../filters-first.md). The chunks are not held, and the refusal says so. |
| A join with `prevailing()` can't spill | Not tried. It would need an ASOF join for the starts, and so the right side twice. Its test in tests/e2e/host/test_spilled_window_joins.py is expected to fail. |
| `explain`'s bounds for a join by ids can be a tenth off | The ids are not known before the run, so it counts no piece of their Bloom filters. Counting all pieces of every filter for each join would make most bounds too high; we did not build that. Its test in tests/e2e/query/test_open_engine.py is expected to fail. |
