# A restore put half of a commit beside an earlier table of its partner's name

**Found.** An independent tester (a model) saw it once: restore `a` alone, commit it with a new `b`, and back up only `a`. A whole
restore gave the new `a` beside the old `b`, with exit 0.

**Cause.** A state names its partners' versions by number, and the old `b` had that number too.

**Fix.** If the folder has a partner that the tier lacks, the backup asks for the tier's version of that number. If that is a part
of one of the table's commits, it records the root. A restore of both is refused unless the folder's version has it.

**What failed.** We ruled out comparing commit ids at the restore. A restored table keeps the numbers of its old partners, so that
would refuse a new folder whose `b` never shared a commit with `a`.

**Cost.** One call for each such partner.

**Test.** `test_a_commit_with_a_namesake_is_not_restored_beside_the_earlier_table` and the next in tests/e2e/backup/test_restore_obstacles.py.
