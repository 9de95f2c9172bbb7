# A copy by exports doubled the rows that its source had loaded again

**Found.** An independent tester (a model), with `--replace-all` under new names.

**Cause.** That command forgot the old files, so an export did not list them, and the copy took the new ones beside them.

**What failed.** Linking the files of every `--replace-all` stopped the archive of a table that gets each day's rows so.

**Fix.** They are linked if the new files span all the old table's times, or without times all its bounds. The copy then
refuses them, and offers `--replace-all` or `--allow-duplicates`. Any overlap would have stopped an archive whose days have late rows.
But an overlap counts if the table has marks, since a tester showed that its bounds are then too wide.

That left a window that moves on, and a load of a part. So they are also linked if at least half of their own span lies within the
old times. An archive's day reaches that only if its late rows go back a whole day, about where it began to span the old times.

**Cost.** Such a command lists the old names, and exports list up to 4,096 of them as ancestors. An archive of loads that no time
or folder tells apart may need `--allow-duplicates`.

**Still open.** A load whose times are mostly new looks like a day with late rows, and so does any window in a table without
times. One with a column for the time of loading looks like a snapshot. These still double rows in the copy, unless they have
`--based-on`. The bounds of the expected failure's loads, 1 to 2 and 2 to 3, are those of the archive that the tests demand, so no rule
on bounds can pass both. Comparing the rows would read the old table at each `--replace-all`, and would miss the rows that were corrected
or stamped anew. We did not build that.

**Test.** tests/e2e/publish/test_reloaded_sources.py, and an expected failure in test_open_exports.py.
