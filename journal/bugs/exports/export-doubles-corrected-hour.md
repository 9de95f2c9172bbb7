# A copy took a corrected hour beside the old one

**Found.** An independent tester (a model), with a copy that follows a table by its exports.

**Cause.** An exported file names the files that it came from. If the copy has another file under one of those names, near
the same times, the publish is refused, since one may correct the other. That check skipped ancestors of which the file may
have only some rows, and every ancestor is one after a deletion, a rewrite or a second export.

**Fix.** The check covers all ancestors. A copy that has both hours
keeps them: publish the export with `--replace-all`.

**Cost.** Times tell a reused name from a correction only in a table that has them, and without late rows. In any other, a
nightly archive whose days reuse their names is refused until it gives `--allow-duplicates`. That was so before if the day had
lost no row. We keep it, since the bug doubled rows in silence. tests/e2e/publish/test_exports_in_doubt.py shows it.

**Test.** tests/e2e/publish/test_exports_of_corrections.py.
