# A backup within a drop's grace lacked the dropped table

**Found.** An independent tester (a model). After a mistaken drop, the hourly job made the table again, and that night's
backup exited 0 without the dropped table's last and tagged versions. A table that the folder had never had was left out
too.

**Cause.** Only a table of the folder's whose name was still free was looked at.

**Fix.** One rule shows the last, tagged and kept versions of every drop in its grace, whether or not the name is in use.
The origins list such tables to a backup. One that the folder has only from after its drop is restored only by name, so
that a new folder still brings back no table that was dropped on purpose. Its tags' names stay taken meanwhile.

**Tests.** `test_a_dropped_table_is_copied_though_its_name_is_used_again` and the two after it in
tests/e2e/backup/test_restore_obstacles.py.

**Cost.** A new folder also holds the tables that are in their grace.

**What the fix broke.** A later tester restored such a folder and used the name again, and every backup to it was then
refused. The new table now takes the dropped one's place in the folder, with a note.
