# `check` missed a NaT in a file that had been written again

**Found.** An independent tester (a model), following the upgrade steps. A fastparquet `NaT` still read as 1677 after
`check` had found nothing, if 0.2.0 had sorted the file or deleted a row of it.

**Cause.** The search went by the file's writer, which a rewrite changes to Lacuna.

**Fix.** Lacuna's own files are searched too, where their bounds allow the value. Other writers' are not, since for
them it may be a real time.

**Test.** `test_check_finds_a_nat_that_an_earlier_release_wrote_again` in tests/e2e/mend/test_writers_values.py, on a store
that 0.2.0 made. It costs nothing for a file whose bounds rule the value out.

**What failed.** [Another writer's lowest time](../files/lowest-time-taken-for-nat.md) then passed for `NaT`.
