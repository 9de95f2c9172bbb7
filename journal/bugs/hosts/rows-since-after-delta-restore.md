# `rows_since` missed a row that a Delta RESTORE brought back

**Found.** An independent tester (a model), with an OPTIMIZE between the restore and the next sync.

**Cause.** Any file that came back with a deletion vector was taken to have only lost rows.

**Fix.** That holds only if the same commit removes it with a smaller vector, and is no RESTORE. Otherwise its rows
count as new.

**Test.** `test_a_row_that_a_restore_brings_back_is_new_even_after_an_optimize` in tests/e2e/sync/test_sync_evidence.py.

**Cost and limits.** The file's other rows are given again too. What 0.2.0 noted of such a rewrite stays.
