# `--remove` took out only a part of a partition

**Found.** An independent tester (a model). After `dt=2/` had been renamed to `day=2/`, `--remove day=2/` exited 0 and
left the files from before the rename. It also left an hour that had been published by itself. 0.2.0 has both.

**Cause.** The folder was a plain prefix of names.

**Fix.** A folder that no name spells so is found by column and typed value. The command is refused, and names what to
add, if the folder also has files under its column's former name, or files whose names have no folder.

**What failed.** We first removed every spelling. A second tester showed that this loses a day that was written again in a
new layout, when its old folder is removed, and that it took the files of a column that had been given the old name.

**Cost.** Removing a `column=value` folder reads all the names beside it.

**Tests.** Those on removal in tests/e2e/publish/test_publish_places.py.
