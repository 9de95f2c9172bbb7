# The new guards don't see what 0.4.0 did

**Found** by an independent tester (a model), who ran everyday jobs on upgraded tables. 0.4.0 has all four forms too.

| After 0.4.0 had | This release |
|---|---|
| Applied a correction from a folder | Applies it again under `--allow-duplicates`, once it is moved |
| Replaced a file by one of another name | Keeps that file beside a reload of its day |
| Rolled a file back | Takes it under `--rolled-back skip` |
| Published a file that is later removed | Takes a new file with its bytes for that one |

**Cause.** Each guard reads a note that this release writes with the change: a file's identity, what it stands in for, or that it was undone.

**Open.** A file's identity at the time can't be had any more. The other two notes could be rebuilt from the table's history, but only while
those versions are unexpired, and we have not tried that. To refuse wherever a note is absent would stop every job on an upgraded table.

**Test.** Expected failures in tests/e2e/compatibility/test_open_history.py.
