# A transaction's first query ignored cancels and timeouts

An independent tester (a model) paused the host, and the first query of a `READ ONLY` transaction waited for as long as the
pause. With the origin paused it took 5 seconds more for each eight tables.

The snapshot was taken by plain calls, and on any failure table by table. It is now taken in a thread that the session can
stop, and ends at the first `latest_unconfirmed`. A query that names its versions must still be answered then, so after a
second the query is tried beside the snapshot, and the two waits overlap.

The same test file shows a second hole, which the tester had read in the code: the word `information_schema` anywhere in a
query let it read a table that was newer than the snapshot. Now only a table that the query does not name is excused.

Tests: `tests/e2e/postgres/test_postgres_sessions.py`.
