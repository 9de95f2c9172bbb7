# A deletion gave a poller the file's other rows as new

An independent tester (a model) found it. A file that has been merged, or has lost a fifth of its rows, is copied again.
Only equal copies were linked to their originals, so `rows_since` gave 99 old rows.

A copy that has only lost rows is now linked too. If it had lost some before, the source's commits are read to see that
none came back. If some may have, the whole file still counts as new, as a replaced one does.

Test: `test_a_file_that_is_copied_again_for_its_deletions_has_no_new_rows` in tests/e2e/sync/test_sync_marks.py.
