# A synced folder's copy needed `--take-over`, and its column stayed `DOUBLE`

**The copy.** A copy at a new path is accepted only while it has all the table's files, and only a version could record the path. So a
copy that lost a file before it gained one looked unfinished. We had kept the promise that an equal source makes no version. But without
one the copy's notes were not written either, so every sync read all its files again. The first sync from a copy now makes a version. A
link, a mount or a move of the same files still makes none.

**The column.** Once the last file with a fraction had left, a new table of the files would have had integers, but no footer says that
floats are whole. Recording it would not have helped stored files. When files leave a floating column that begins with integers, and all
its bounds are whole, that column is now read from the origins up to the first fraction. A column that begins with floats, as prices do,
is settled by its first footer as before.

**What no program can know.** A folder whose files an Iceberg table took in with `add_files` is byte for byte what it was before that table
existed. So is a subfolder in a bucket where nothing above may be listed. That is a limit, and its expected failure is gone.

**Tests.** `test_a_path_that_was_accepted_stays_the_source` and `test_whole_floats_become_integers_as_in_a_new_table`.
