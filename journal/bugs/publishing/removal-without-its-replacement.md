# A folder's replacement was left out, and its removal applied

**Found.** An independent tester (a model). A daily list that went A, B, A left the table empty: the third day's file
was left out as the first day's, which had been removed, while the second day's was removed. Taking a correction back
from a folder left only a gap. Both exited with 0.

**Cause.** Any file with the bytes and the base name of a removed one counted as that very file. And nothing looked at
what such a command then came to as a whole.

**Fix.** One name must now end as the other is, apart from `column=value` folders, or the file is refused as
`rows_in_doubt`. So is a removed file that stays out while the command removes one of its time and adds nothing.

**Test.** `test_equal_bytes_in_another_folder_are_not_the_removed_file` and
`test_taking_a_correction_back_never_leaves_only_a_gap`, in tests/e2e/publish/test_removed_files.py.

**Cost and limits.** A job is refused if a removed file [moves alone](moved-folder-stops-job.md) to another plain
subfolder. The second check has [since been widened](undone-correction-leaves-gap.md).
