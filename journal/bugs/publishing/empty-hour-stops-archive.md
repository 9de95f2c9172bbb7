# An hour that is always empty stopped a nightly archive

**Found.** An independent tester (a model). 0.2.0 took the job, so our record of an export's ancestors caused it.

**Cause.** Each day's empty file has the same name and bytes. It counted as an ancestor of each day's merged file, so the
second day seemed to share rows with the first, and was refused as `rows_in_doubt`.

**Fix.** A part with no rows is no ancestor. Comparing times instead was weighed, but a rewrite may change those, and a day
that the archive has dropped has none.

**Test.** `test_an_hour_that_is_empty_each_day_holds_up_no_archive` in tests/e2e/publish/test_exports_of_corrections.py.
