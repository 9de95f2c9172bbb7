# A publish failed if the head that it had read expired

**Found.** An independent tester (a model), as a lead. Another commit and `expire --keep-last 1` came while a command ran, and it
failed as `not_here`. It shows only if the origin's cache lacks the freed pages, as after a restart.

**Cause.** A command drafted again only when its commit was turned down, and not when it could no longer read the head.

**Fix.** After `not_here`, it asks whether the head that it last read has expired. If so a commit drafts again, and a publish, a
compaction or the reading of a staged list starts again, up to eight times. A file that is really lost fails at once, as before.

**Cost and limits.** One request after such an error. A publish with `--remove` does not start again, since it may take only the
files that it saw when it began. If that version is freed before its files are staged, it fails as `table_changed`.

**Test.** tests/e2e/publish/test_freed_heads.py.
