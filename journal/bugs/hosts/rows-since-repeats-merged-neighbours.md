# `rows_since` repeated whole files after a rollback past a merge

**Found.** An independent tester (a model), in 7 of 27 random histories. After a compaction, a deletion and a rollback to
before both, a poller got every file that had been merged with the one that lost a row.

**Cause.** Only a rise in the count of rows shows that a rollback restored some. The count was the merged file's, and each
of its parts was taken to have gained.

**Fix.** The query fails as `rows_mixed`, as the manual said it would. The tree has no count for a part of a merged file,
so the right rows can't be named. A rollback to the merged file itself still gives that file in full.

**Test.** `test_a_rollback_past_a_merge_repeats_no_file_that_kept_its_rows` in tests/e2e/query/test_rows_since.py.

**Cost.** The poller must compare those two versions with `EXCEPT ALL`, once.

**Why it stays.** Naming the parts would take a count for each part in every merged file that lost rows, which stored tables lack, or reading both
versions' rows, which is what `EXCEPT ALL` does. It is a limit of `rows_since`, and the manual lists it there.
