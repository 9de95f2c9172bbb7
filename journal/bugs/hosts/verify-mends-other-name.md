# `backup --verify` mended a file under a name that the restore did not read

**Found.** An independent tester (a model), with a killed `--prune`, the same file published again, and damage to the
leftover. Every `--verify` exited 0, and the restore failed.

**Cause.** A name whose deletion may be on its way is written with a `+`, but readers tried the plain name first.

**Fix.** Readers load the list of such names too, and first try the name that a writer would use.

**Test.** `test_the_leftover_of_a_prune_that_was_cut_short_is_not_read` in tests/e2e/backup/test_backup_in_s3.py.
