# A restore forgot joint commits, retries and which table an id belonged to

**Found.** An independent tester (a model) saw a pin answer from half a commit, a retry remove a later append, and a
publish with a dropped table's id add no rows.

**Cause.** A backup kept a listing, and the origin invented the rest of a table's state. Ids were hidden only while
their table was dropped.

**Fix.** The index keeps the catalog's own entry for each table, and a restore changes only which versions there are.
For older backups, joint commits are found by their id and time, and the last 1,000 commits count as possibly
interrupted. An id counts only from the first version of the present table.

**Test.** tests/e2e/backup/test_restored_state.py, which also compares the state after seeded sequences of commands.

**Cost and limits.** The settled time and the time of `accept-history` belong to the tier, and are not restored. A tier
that 0.2.0 restored does not get its facts back.
