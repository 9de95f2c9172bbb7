# After clocks jumped ahead and stayed there, a time named an older version

**Found** as what [an earlier fix](wrong-date-was-forgotten.md) left. Most origins' clocks jump 30 days ahead, and `t@2` is committed. A query
of the true time, a minute later, named `t@1`. That was refused only once some origin had seen its clock put right.

**Cause.** An origin saw the jump against its uptime, and used that only for graces.

**Fix.** A jump of over 10 seconds that at least half of the known clocks made has two readings: they were behind, or they are ahead. A time is
refused if the readings give different versions. Each query works that out from the clocks' records, so there is no moment at which it
is unknown, and the upkeep writes the span into the table's entry, where it outlasts the records.

| Not chosen | Why |
|---|---|
| Refuse commits until an operator accepts the new time | Every paused virtual machine would stop a tier |
| Go on dating by the uptime | If the step was right, commits are dated too early, and a time names a version that did not yet exist |
| Doubt every later commit | That is the only rule with no gap, but after one right step a live table could never be asked for a time again |
| Ask publishers' or hosts' clocks | They often share the origins' machine or time server, so their agreement proves little |

**Cost.** After a right step, a table that is committed to loses the skipped times, and the next hour or the jump's length if that is less. A live
table's entry is written every 10 seconds in that hour.

**Left.** Clocks that stay ahead for longer are believed, like clocks that were ahead from a reboot on. A time after that hour can then name a
version that is too old by the clocks' error. The skipped times stay refused.

**Tests.** The last five in tests/e2e/origin/test_wrong_clocks.py, and `AJumpStandsUntilItIsTakenBackAndARebootIsNone`.
