# An upsert passed over a correction that was only appended

**Found.** An independent tester (a model). The lake's job took `lake/fixes/f.parquet`, and the upsert of `lake/fixes`
then exited with 0 and left its key doubled.

**Cause.** "Published before" was taken for "applied before".

**Fix.** The note on a file says whether an upsert has seen it. A folder's upsert searches for the keys of those that it
has not, and is refused if one has several rows. Applying them all would undo later corrections in a lake that was
first loaded plainly, and refusing them all would stop its job.

**Cost.** Those files are read at each run until an upsert makes a version, unless it has `--append`. Files that earlier
releases took are not searched.

**Test.** `test_an_upsert_passes_over_no_correction_that_was_only_appended` in tests/e2e/publish/test_correction_jobs.py.
