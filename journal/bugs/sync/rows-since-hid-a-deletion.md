# A poller no longer learnt of a source's deletions

The changelog admitted it. 0.3.0 copied a file that had lost rows under a new name, so `rows_since` gave its other rows again, and a program
could refresh that day. 0.4.0 marks the rows, and such a program kept them in silence.

| Option | Verdict |
|---|---|
| Give those rows again | An independent tester (a model) showed that this doubles them for every poller of new rows |
| Fail across any synced deletion | It would stop those pollers, which follow 0.4.0's manual and are right |
| Fail if the query reads `_file` | 0.3.0 had no `_file`. Both kinds of program send the same SQL. |
| **Fail only in a table that has had such a copy** | Chosen. Only there can a program ever have learnt of a deletion so. |

A sync notes the last such deletion in the root of those tables, and `rows_since` across it names `changes_since`. That costs no request. A program
of the old kind that is pointed at a new table is still told nothing.

Test: `test_a_reader_of_such_a_table_does_not_miss_a_deletion_in_silence` in tests/e2e/sync/test_sync_marks.py.
