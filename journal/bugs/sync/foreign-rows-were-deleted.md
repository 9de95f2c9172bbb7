# A sync deleted rows that a writer had confirmed

An independent tester (a model) found it. It took out every file that its source lacked, and asked for `--take-over`
only if no file at all had a sync's note. A published file went the same way.

Now each file without a note may leave only for its own bytes. Refusing the writer instead would not have saved the rows
that tables already have. With `--take-over`, a sync that starts again gives up only the files that its first attempt
saw. It costs no request, but a watch now stops at a stray file until someone decides.

Test: tests/e2e/sync/test_sync_foreign_rows.py.
