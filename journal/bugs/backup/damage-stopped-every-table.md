# One damaged blob stopped the backup and restore of every table

**Found by** an independent tester (a model), in eight scripts. A bad bit in an old root, a file that had been given up,
a live table's expired version or a bad filter file failed the whole command, often for good.

**Cause.** Both commands ended at their first error, before the index was written or the tables were added. A backup had
two ways to copy, of which only one bore versions that expired meanwhile. A restore believed that any file which an
origin had was sound.

**Fix.** `transfer.cc` has one way in each direction, and collects the blobs that are lost. `FindLacking` turns those into
versions, and each table gets its own outcome. A partner of a table that is left out stays behind too, or a folder that
could be restored whole would come to hold half of a commit.

We first meant to mark a version that had rotted in the folder as expired. But a read error may pass, and a backup should
never lose what it has, so each run reports it until `--prune`. A restore goes back to an older head only for a table that
is named alone, since a mended backup could not be restored over it afterwards.

**Cost.** A restore onto a table that the tier has reads all of its files once. A damaged table's pages are walked twice
more.

**Test.** `tests/e2e/backup/test_damage_and_lost_commits.py`.
