# A returning version undid a drop for good, and had lost its files

**Found.** We found it while following an independent tester's (a model's) lead on `resolve` and drops.

**How it showed.** A table's drop was undone and a file appended. Both were lost with a forgotten origin, and the tier then
dropped the table for good. When the origin returned, its version became the latest unasked, though it was built on freed files.

**Cause.** A longer history disputed a drop only if it had undone no more drops than the shorter. The revisions already tell a
ledger that is merely behind from one that has the later word, and the count hid the second.

**Fix.** The count is not consulted, so the table stops until `cluster resolve`. The rules for joining two retentions are now
in `origin/catalog/fates.cc`, and `make model` tries every pair of short lives against them.

**Test.** `test_a_version_after_a_lost_undo_does_not_undo_a_drop_for_good` in tests/e2e/origin/test_returning_origins.py.

**Two leads that held.** Both have tests in that file.

- `resolve` accepts a history with lost files if the other side was dropped for good. To refuse would leave only the drop, which
  discards the rest of a confirmed commit. Queries are refused until the lost files are removed, and then answer.
- A tag can return for a version that has expired since. It is refused as `version_expired`, and backup, restore and removal work.
