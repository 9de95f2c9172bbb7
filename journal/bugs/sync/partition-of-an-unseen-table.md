# A partition of a table that could not be listed passed for a plain folder

The manual admitted it. With credentials for `t/day=1/` alone, the search for a log in `t/` was denied, which counted as finding
none. So rows that the table had deleted came back.

Refusing every denied search would stop each reader that has only its own prefix. But a table's subfolders are its partitions, and
a `column=value` folder is plainly a part of something. So that case is refused, as an unreadable folder on disk is, and
`--plain-files` goes on. It costs no request. Files that a table elsewhere has taken in [still show no sign](folder-state-not-recorded.md).

Test: `test_a_partition_of_what_may_not_be_listed_is_not_taken_for_plain` in tests/e2e/sync/test_sync_s3.py.
