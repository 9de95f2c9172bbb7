# A file that moved during a listing was lost or doubled

**Found.** An independent tester (a model) moved a file between two subfolders while syncs ran.

**Cause.** A folder was walked once, and only the files that were read were checked again.

**Fix.** A sync that has anything to do lists again at once, and starts over if a listed file has gone or changed, or if
files have come while one of the table's seems gone. Mere additions wait for the next sync: to require two equal
listings, or to list again before the commit, would starve a folder that keeps growing.

**Test.** `test_a_listing_during_which_a_file_moved_makes_no_version` in tests/e2e/sync/test_sync_evidence.py.

**Cost and limits.** A second listing. A file that is new to the table, and moves during the first listing, comes one
sync late.
