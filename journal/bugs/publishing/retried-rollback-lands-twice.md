# A retried rollback landed twice

**Found.** An independent tester (a model). A rollback was interrupted. The table was dropped, made again by a job, and its old versions
were brought back. The retry then committed again, even with `--id`, and took the job's rows out of the latest version.

**Cause.** The origins find an id only in the latest table of a name, so that a new table can use the ids of an old one. But a rollback
may name a version of the old one.

**Fix.** A rollback to another table's version looks through the history since that version. It fails as `retry_undone` if the same
rollback has its id, and that id was given or its token never seen.

**What failed.** Finding every id of an earlier table would make a new table's job skip its days. At first a rollback with `--id` did
not end the interrupted one, as another tester (a model) found. It now looks for that again after its commit.

**Cost and limits.** One request for each 1,000 versions since the target, only for such a rollback. Without `--id`, another machine
knows only the first rollback to that version again.

**Test.** `test_a_rollback_is_known_again_in_a_table_that_was_brought_back` in tests/e2e/publish/test_drop_retries.py.
