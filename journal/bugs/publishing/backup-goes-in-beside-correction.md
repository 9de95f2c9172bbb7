# A backup went in beside its file's correction

**Found.** An independent tester (a model). `lake --replace 09.parquet` also took `09.bak.parquet`, so the wrong row and
the right one both counted.

**Cause.** A growing file that is closed under another name gives the very same table and command. [Bounds can't tell
them apart](copy-beside-later-correction.md).

**Fix.** The command is refused until it has `--copies take` or `--copies skip`. A file that is only renamed, with
nothing new beside it, needs neither. `--allow-duplicates` would not do for the job, since it also takes a closed copy
while the open file still has those bytes.

**Cost.** Each job of a growing file needs the option.

**Test.** `test_a_copy_of_the_replaced_file_is_a_backup_or_a_closed_file` in tests/e2e/publish/test_moved_rows.py.
