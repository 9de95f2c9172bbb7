# A sync lost the values of folders at or above its source

**Found.** An independent tester (a model). `sync t lake/date=2027-01-05` made a table without `date`, which `publish`
gives.

**Cause.** The rule for a new table's folders was turned off for a sync.

**Fix.** A sync applies it to every file. The table's record has those folders, and when they differ every file is
replaced. That also mends a table that 0.2.0 synced, and keeps `--take-over` from leaving an equal file its old value.

**Test.** `test_folders_above_the_source_give_values_as_they_do_to_a_publish` in tests/e2e/sync/test_sync_evidence.py.

**Cost and limits.** Such a table is read once more after the upgrade, and gains the column.

**What the fix broke.** A second independent tester (a model) showed that reading the files again gave old values to a
new column that had taken an old one's name. A file can't both keep its old version's names and gain a column that is
added now, so that one case is refused without `--take-over`:
`test_new_folders_above_the_source_move_no_values_unasked`.
A third tester showed that our first check missed a column that no file had brought yet, and that a sync through a link
then dropped the folder's column. That is refused too:
`test_a_link_to_the_source_does_not_take_away_its_folders_values`.
