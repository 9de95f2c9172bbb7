# A bad sector, a full btrfs or a lack of inodes stopped a host

**Found by** an independent tester (a model), on loop devices.

| How it showed | Cause | Fix |
|---|---|---|
| A bad sector in `floor.a` refused every latest query | A write to part of a block reads it first | A copy that can be neither written nor read is made anew |
| One in `presence.db` ended the host | Only SQLite's "corrupt" counted as damage | So does a file that can't be read |
| On a full btrfs the host did not start | It writes what it has just read again, which needs room there | That waits for the next save, which fails if it must |
| Small files took every inode | Only bytes were counted | The mirror takes half of the inodes |

Taking any I/O error for damage was simpler, but a lack of descriptors or a failed sync would then cost all that is held.

**Cost.** Nothing on a sound disk. On a full btrfs, latest queries are still refused, since no floor can be saved.

**Test.** `tests/e2e/mirror/test_sick_disks.py`.
