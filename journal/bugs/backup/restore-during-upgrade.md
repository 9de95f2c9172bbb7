# An origin of 0.1.2 showed a part of a restore

**Found.** Our own notes admitted it, and an independent tester (a model) showed it.

**Cause.** That release ignores the keys that hide a restore until it is whole.

**Fix.** A restore is refused while a member that is up is of an earlier release, which its pings show.

**Test.** `test_no_restore_is_made_while_an_origin_is_of_an_earlier_release` in tests/e2e/backup/test_restore_obstacles.py, where a
relay makes one origin's pings look like 0.2.0's. It was also tried by script with 0.2.0 itself.

**Cost and limits.** No restore can be made in the middle of an upgrade.
