# A backup fell behind on a dropped table, and did not verify it

**Found.** An independent tester (a model) dropped one of two tables that share commits. The next backup held half of a
commit, and `--verify` passed over damage to the dropped one.

**Cause.** Only listed tables were copied or read.

**Fix.** A table of the folder's that is in its grace gets its last, tagged and kept versions. `--verify` reads the
other tables too. A restore refuses tables that would show half of a commit.

**Test.** `test_a_table_in_its_grace_is_kept_up_with_its_partner` and the tests after it in
tests/e2e/backup/test_restored_state.py.

**Cost and limits.** Other versions of the dropped table since the last backup count as expired.
