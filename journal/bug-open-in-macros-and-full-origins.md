# Bugs that are still open in the latest fixes of the engine, backups and full origins

An independent tester (a model) found these, and nothing has been tried yet. Their tests are in `tests/e2e/test_open_engine.py`,
`test_open_origins.py` and `test_open_clients.py`.

| What happens | Cause | 0.2.0 |
|---|---|---|
| A macro loses its own CTE if a default names it, or a bare name goes to another macro | The patch `shadowing-ctes-of-macros` counts defaults as the caller's words, and takes bare names only from table functions | Right |
| A macro's CTE takes the place of a table that an argument names in text | That patch counts every word of every text as passed on, and does not split an argument's text | Wrong too |
| A backup erases a left-out table's tags once its name is used again | `never_on_tier_` goes by the name | Wrong too |
| `SHOW ALL` leaves out views | `MayListViews` takes a bare `SHOW` only as the last word | Wrong too |
| `FILTER` guards no subquery, and no window's own `ORDER BY` | `GuardWindow` skips those keys, and a subquery is joined first | Fails too |
| On a full lone origin a tag can't be removed, and a query of a recent time is refused | Only tables' states get the spare room | The first fails too |

One lead was seen once and has no test: restore `a` alone, commit it with a new `b`, and back up only `a`. A whole restore then took
the new `a` beside the old `b`.
