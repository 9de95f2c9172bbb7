# A synced folder kept the files that 0.2.0 had misread

**Found.** An independent tester (a model). Its `NaT`s stayed in 1677, and a new variant or old list of maps stopped the sync.

**Cause.** A sync reads only files whose stamps have changed.

**Fix.** A record without `fitted_at` is one of 0.2.0. If such a table has a column with the type or the lowest value that a
misreading gives, the next sync reads every file, and replaces those that come out differently. They keep their columns as
moved files do, since a first attempt gave old values to a later column of the same name.

**Cost.** One more read of those tables, and a version that records it. A file that is now refused, as for `Timestamp.max`, stops
that sync. Other tables are not read again.

**Test.** `test_the_next_sync_mends_a_folder_that_was_misread` and
`test_a_mended_file_keeps_its_columns_though_a_name_was_reused` in tests/e2e/compatibility/test_kept_values.py. They use a bucket, whose
stamps outlive the unpacking of a kept store.
