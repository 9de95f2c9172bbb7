# Bugs that are still open in the latest fixes of the engine, backups and full origins

An independent tester (a model) found these, and nothing has been tried yet. Their tests are in `tests/e2e/test_open_engine.py`,
`test_open_origins.py` and `test_open_clients.py`.

| What happens | Cause | 0.2.0 |
|---|---|---|
| A backup erases a left-out table's tags once its name is used again | `never_on_tier_` goes by the name | Wrong too |
| `FILTER` guards no subquery | A subquery is joined to every row first | Fails too |
| On a full lone origin a tag can't be removed, and a query of a recent time is refused | Only tables' states get the spare room | The first fails too |

One lead was seen once and has no test: restore `a` alone, commit it with a new `b`, and back up only `a`. A whole restore then took
the new `a` beside the old `b`.
