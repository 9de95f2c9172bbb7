# A copy by exports doubled rows whose files had ended

**Found.** An independent tester (a model). After Delta's `OPTIMIZE` and a sync, the next export added every row to the
copy again. After an upsert that emptied a file, the copy had the row beside its correction.

**Cause.** An export listed only ancestors by merges and by `--based-on`.

**Fix.** It also follows a sync's notes on rewrites and an upsert's notes. The copy then refuses those files, and
advises `--replace-all`. A sync that replaces every file starts a new name index, so it carries the last 64 rewrites
over.

**Still open.** A file that is only removed at the source stays in a copy that is only added to.

**Test.** `test_a_copy_by_exports_doubles_no_rows_that_a_source_rewrote` and the next, in
tests/e2e/publish/test_moved_rows.py.
