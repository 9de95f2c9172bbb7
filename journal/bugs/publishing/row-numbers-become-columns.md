# Upserts from pandas added columns of row numbers

**Found.** An independent tester (a model). Each filtered frame added an `__index_level_N__`, and a clean correction was
then refused for lacking it.

**Cause.** pandas stores an index that is no longer a range.

**Fix.** An upsert leaves out such a column of integers, with a note, if the table lacks it. Its keys tell its rows
apart. A plain publish still keeps it, since there it may be the only id.

**Cost.** None. `--drop-column` takes out those that are stored.

**Test.** The last test of tests/e2e/publish/test_correction_jobs.py.
