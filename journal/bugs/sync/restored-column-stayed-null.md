# A folder's column stayed null after `--add-column`

An independent tester (a model) found it. `sync` said that the table equalled its source. A column that is let in again
starts without old values, which is right for `publish`, and a folder's files were never read again for it.

After any commit but upkeep, a folder's sync now looks in the footers for names that no column takes and that are not
dropped, and copies those files again in their places. If that would undo a swap of names, it is refused. We first took
this for a fault of the manual, since four tests required the nulls. Their aim was that a move changes nothing, which
still holds. The cost is one more reading of all footers after such a commit, and once after the upgrade.

A second tester (a model) found that this stopped every sync where a column had been dropped for a change of its type.
No table can have both kinds of value. We then started again without any old values, and said so once. That also left
out the files whose values did fit, and later syncs said that the table equalled its source.

Now the choice is made for each file, once all are read: the column keeps its type, or takes that of the latest files. The
table's record names each column that is left null somewhere, with its type and one such file. Every sync repeats the note,
and reads those files again only once that type or that file has changed, or after a commit by hand.

Test: `test_a_column_that_is_let_in_again_gets_its_values`, and those after it, in tests/e2e/sync/test_sync_moved_files.py.
