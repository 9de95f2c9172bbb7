# A wrong clock freed a dropped table

**Found.** An independent tester (a model) set one clock of three eight days ahead and restarted another origin. Our own
notes admitted the same for most clocks.

**Cause.** Graces and ages went by the median of the clocks that answered, and of two an origin took its own.

**Fix.** Each origin keeps the steps of its wall clock against the machine's uptime, across restarts, and tells the
others in its pings. Something is a week old only if it is dated before the lowest reading of the last week of real
time, on most members. A drop records its grace for that. Where the clocks split evenly, a grace starts from the later
and a time is settled by the earlier. Taking the slowest clock was the obvious fix, but it does nothing for a lone
origin, and one slow clock would fill the disks.

**Test.** tests/e2e/origin/test_wrong_clocks.py, and src/origin/catalog/wall_clock_test.cc with random steps.

**Cost and limits.** Time for which a machine was off does not count. A new origin has no record, so until most records
are long enough every origin must agree, and one slow clock delays freeing. Each origin writes a small file once a
minute. A first version slept for the whole size of a step, and ended short graces a minute late.

**A bug of the fix.** It took any rise in the uptime across a restart for real time. A second tester (a model) started
an origin on a machine with a longer uptime, which ended every grace at once. The uptime now counts only under the same
boot id, and never for more than the clock has advanced. `TheUptimeOfAnotherMachineOrContainerIsNoTimeThatHasPassed`
shows it.
