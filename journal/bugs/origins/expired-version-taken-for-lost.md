# A version that expired was taken for lost

**Found** by an independent tester (a model), on live tables, in three commands.

| Command | What happened | State |
|---|---|---|
| `lacuna lost` | It outlasted a head, called its root lost, and advised `--replace-all` | Fixed |
| A publish, with an origin down | It failed, where with all origins it starts again from the new head | Open |
| A backup, with an origin down | It left the table out and failed | Open |

**Cause.** `lost` never asked whether a damaged version had expired since. The other two ask only once every origin has said that it lacks the blob.

**Fix.** If `lost` finds damage in a head, it asks whether that has expired, and then checks the new head. A second tester (a model) showed that a
drop just then failed the whole command. Such a table is now reported as it was first seen.

**Cost.** Two more questions for each damaged table.

**Open.** "Some origins lack it and one is silent" has the same reason as "none answers". To ask about expiry on both would lengthen every failure
of an outage. A backup must also not record a version as expired because its holder is silent. Both need a reason of their own for the first case,
which we have not tried. The tests' relay holds a command only in front of a lone origin, so neither has a test yet.

**Test.** `test_a_freed_head_is_not_called_lost`.
