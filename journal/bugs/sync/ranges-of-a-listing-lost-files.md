# A second sync of an unchanged folder removed 83 of 1,800 files

An independent tester (a model) found it. We listed a large folder in ranges, side by side. MinIO ends a range early,
and calls it whole, if it starts inside `sym=BRK/` beside a large `sym=BRK.B/`. The second listing, which should catch a
fault, used the same ranges.

A folder is now listed in one run of pages. Checking only the files that seem gone would still miss new ones. The
requests are as many as before, one for each thousand files, but they come in turn and not 16 at once. [The ranges had
saved](../../sync.md) about a third of a small sync of a large folder. The next sync brings lost files back, at the
table's end.

Test: `test_a_server_that_cuts_ranges_short_costs_no_file` in tests/e2e/sync/test_sync_s3.py.
