# A backup erased a left-out table's tags once its name was used again

**Found.** An independent tester (a model). We found the other two cases beside it.

**Cause.** A restore keeps the name of a left-out table's tag taken by recording it as removed. The backup told that from a user's
removal by whether the tier had a table of that name. A later restore judged so too, and refused the tag's other table. And if
a tier that was restored in part gave a tag's name out anew, the backup joined the two tags, or erased the earlier one.

**Fix.** Both now ask whether the tier has one of the tag's versions. A folder's tag whose name the tier has given out anew gets
the name that a restore would give it, such as `eod.restored`.

**What failed.** The first fix, which went by the table's name.

**Cost.** One call for each such tag and table, in each backup.

**Test.** `test_a_left_out_table_keeps_its_tags_once_its_name_is_used_again` and the next two in tests/e2e/backup/test_restore_obstacles.py.
