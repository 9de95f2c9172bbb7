# count(*) gave one row for two empty grouping sets

**Found.** An independent tester (a model) compared it with `sum`.

**Cause.** Both our shortcut for counts and the engine's tested only that there is no grouping column.

**Fix.** Both now also require a single grouping set.

**Test.** tests/e2e/query/test_statistics.py.
