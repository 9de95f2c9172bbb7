# A publish that did nothing leased every file of its folder

**Found** by an independent tester (a model). Deleted and expired rows stayed on the origins for a week after an idle run.
Each run also cost 290 bytes of memory a file, and [an earlier fix](claim-leased-one-copy.md) had tripled both.

**Cause.** To see whether a table's file is lost, a publisher claimed it. A claim takes a lease, which only a commit or
`staging_grace` ends.

**Fix.** Such questions name the stage `none`, for which origins lease nothing. An origin of an earlier release takes it
for one shared stage, which an upgraded origin ends at its start, and takes from no other. Other leases that are already stored lapse within the week.

**Not chosen.** Ending the stage as the command ends would miss a run that is killed.

**Cost.** If a staged list has a file that the table had too, and that is removed and freed before the commit, the
commit is refused and the list must be staged again.

**Tests.** tests/e2e/origin/test_idle_publishes.py.
