# A copy by exports doubled the rows that its source had loaded again

**Found.** An independent tester (a model), with `--replace-all` under new names.

**Cause.** That command forgot the old files, so an export did not list them, and the copy took the new ones beside them.

**What failed.** Linking the files of every `--replace-all` stopped the archive of a table that gets each day's rows so.

**Fix.** They are linked if the new files span all the old table's times, or without times all its bounds. The copy then
refuses them, and offers `--replace-all` or `--allow-duplicates`. Any overlap would have stopped an archive whose days have late rows.
But an overlap counts if the table has marks, since a tester showed that its bounds are then too wide.

**Cost.** Such a command lists the old names, and exports list up to 4,096 of them as ancestors. An archive of loads that no time
or folder tells apart may need `--allow-duplicates`.

**Still open.** A load that has only some of the old times, as a window does, looks like a day with late rows. One with a
column for the time of loading looks like a snapshot. Both still double rows in the copy, unless they have `--based-on`.

**Test.** tests/e2e/publish/test_reloaded_sources.py, and an expected failure in test_open_exports.py.
