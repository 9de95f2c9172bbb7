# A removed file stopped a job once its folder had moved

**Found.** An independent tester (a model). A job moved published files from `new/` to `done/`. If one had been removed
from the table, every later run was refused as `rows_in_doubt`. 0.2.0 ran it.

**Cause.** Since [a daily list was lost](removal-without-its-replacement.md), equal bytes in another plain folder no
longer count as the removed file.

**Fix.** They do if the command shows the move: another file that the table has below the old folder is now below the
new one, and no longer below the old. We did not pass every command that removes nothing, since a job that removes
yesterday's list and then publishes today's would again have left the table empty.

**Test.** `test_a_removed_file_stays_out_when_its_folder_is_moved`, in tests/e2e/publish/test_removed_files.py.

**Limits.** A removed file that moves alone has the name and the bytes of such a list, and is still refused.
