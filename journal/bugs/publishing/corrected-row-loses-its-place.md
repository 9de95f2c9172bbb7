# An upserted row lost its place in a live table, and in `rows_since`

**Found.** Independent testers (models).

**Cause.** A live table lists no move for a correction of its last rows, since a feed of bars would leave one for each.
A file that replaced such a correction then had no places to take. And once an old file was cut out of a merged one,
`rows_since` read the new files from before the merge, which the version's moves don't describe.

**Fix.** A live table's upsert notes how many rows it replaced, and a replacement gives those rows their moves back
first. `rows_since` takes the rows from the merged file wherever its list of parts tells them.

**Cost.** About 50 bytes of the name index for each upsert into a live table.

**Still open.** After a re-sort only the column of parts tells the rows, and hosts don't read it when they plan
`rows_since`.

**Test.** `test_a_replaced_correction_of_the_last_rows_goes_by_its_keys_too` and
`test_new_rows_keep_their_order_when_an_old_file_is_cut_out_from_among_them`, in tests/e2e/publish/test_corrected_places.py.
