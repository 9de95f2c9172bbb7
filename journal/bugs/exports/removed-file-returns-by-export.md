# A file that was removed from a copy came back with the next export

**Found.** An independent tester (a model), on [exports that name their ancestors](export-forgot-ancestors.md). Once the
source had gained a column, its export wrote the old files again, and the copy's job took a removed one as new.

**Cause.** An ancestor that had been removed counted as unknown.

**Fix.** A file that is just such an ancestor stays out, as its first bytes would. A merged one is refused.

**Test.** `test_a_file_that_was_removed_from_a_copy_stays_out_when_it_is_written_again` in tests/e2e/publish/test_exports_published.py.
