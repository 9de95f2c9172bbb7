# A subscription reported a correction that removed nothing

The project's own records admitted it. The host compared only metadata, so a file that was replaced by equal rows, or by those and more, gave an update
with `correction` and an empty `removed`. So did an upsert of unchanged rows.

The metadata still decides if a row certainly went, or more went than came. Otherwise, for new rows, the host asks the query that `removed` would
run for one row. A client can't tell this from `removed` itself, which may be filtered or a total.

**Cost.** Such an update compares its rows three times, where it did so twice. It needs the same chunks, under the subscription's own `fetch_limit`.
If the comparison fails for a lasting reason, the update counts as a correction.

A subscription to whole answers still counts any replacement. It has no `removed`, and to compare would make `SELECT count(*)` fetch every column of
both versions.

Test: `test_new_rows_are_a_correction_only_if_one_went` in tests/e2e/host/test_subscriptions.py.
