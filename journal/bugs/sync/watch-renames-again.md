# A watch renamed columns at every round

**Found.** An independent tester (a model). A swap of two columns flipped at each interval, and a later rename stopped the
watch. A job that gave `a=b` and `b=c` failed from its second run.

**Cause.** The watch gave its first command's edits to every sync. And a rename counted as done only if the column still had
its target's name.

**Fix.** The edits go with the first sync that succeeds, since the table keeps them, and with one that makes a dropped table anew. A rename also counts as done if a later
one of the command has taken the column further.

**Test.** The last two in tests/e2e/sync/test_sync_moved_files.py.
