# An `AT` clause failed a snapshot

An independent tester (a model) read `t` and then `t AT (VERSION => 1)` in a `READ ONLY` transaction, and always got `40001`.

[The check for names that move](start-undid-repeatable-read.md) went by an answer's `versions`, where a table's only version stands under the table's
name however it was asked for. The host now also gives the port each token under the name that the SQL used, at the cost of a longer head.

Test: `test_a_snapshot_may_read_versions_that_its_sql_names` in tests/e2e/postgres/test_postgres_sessions.py.
