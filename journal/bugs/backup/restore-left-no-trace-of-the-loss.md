# A restore went on as if nothing had been lost

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A time gave t@1 where it had given t@2 | Nothing recorded the span that the backup did not cover | The table's state has `lost_times`. A host also refuses times while its floor is off the history. |
| A job's `drop --id` dropped nothing | The restore undid the drop, and kept its receipt | That receipt is left out |
| A publish passed for the retry of a dropped table's | That table came back as earlier versions, with its ids | It comes back without them |
| Two folders restored half of a commit | Partners were compared only within one folder | They are compared with the tier's tables too, both ways |

The span could have started at the last commit, but a table that changes monthly would then lose a month of times to each
restore. The backup's own clock would not do either, since a commit in flight may be dated before it. So a backup first has
the origins settle the present time, as a query of `now()` does, and records that.

**Cost.** One more write to the catalog for each backup, and one more request for each restore.

**Test.** `tests/e2e/backup/test_damage_and_lost_commits.py`.
