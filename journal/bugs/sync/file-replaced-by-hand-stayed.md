# A file that was replaced by hand passed for the source's

An independent tester (a model) found it. A deleted row was back, and the table "equalled its source", since the sync's
note covered only the file's bytes. A publish now voids the note on each name that it writes. A file that was replaced
before this keeps its note, so sync such a table anew.

Test: `test_a_file_that_was_replaced_by_hand_is_looked_at_again` in tests/e2e/sync/test_sync_marks.py.
