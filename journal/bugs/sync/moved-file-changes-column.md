# A file that was moved in a synced folder gave its values to another column

**Found.** An independent tester (a model). After `bid` and `ask` had been swapped, a file that was moved to a subfolder
came back unswapped. After a drop and `--add-column`, it brought the dropped values back.

**Cause.** A file's columns are matched by the version in which it came. That was carried over only to a copy of the same
name.

**Fix.** It is carried over to a file with the bytes of one that leaves, if its names have changed their meaning since. If
its new folders need a column that did not exist then, the sync is refused, and names `--take-over`. A file that leaves in one
sync and comes back in another is a new one. Values that have already gone astray look like any others, so roll back.

A second tester found that this missed swapped folders and a swap in the same sync, and took any two empty files for a move.
All three are mended. A third found that a new value of a dropped and restarted folder column then read as null, so only
the old value now stays out.

**Test.** tests/e2e/sync/test_sync_moved_files.py.
