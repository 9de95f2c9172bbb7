# A second drop erased the record of an interrupted one

**Found.** An independent tester (a model). A `drop --grace 0` was killed, and the name got a new table. That was dropped with another
grace and brought back. The first command's retry then took it for good.

**Cause.** The machine kept [one record](retried-drop-takes-next-table.md) for each name, and any later drop wrote over it.

**Fix.** Each set of options has its own record. A drop that finishes still ends the earlier ones, since that is how a job gets going
again, but only until a drop is undone or another is interrupted. It records the table's count of undone drops for that.

**What failed.** Records by options alone would leave a job refused for 20 hours, whatever its operator did.

**Cost and limits.** Each name that is dropped leaves a small file in the state folder for 30 days. After a drop that stands, the
interrupted command is a new one, as before.

**Test.** `test_a_drop_that_does_not_stand_leaves_an_interrupted_one_known` in tests/e2e/publish/test_drop_retries.py.
