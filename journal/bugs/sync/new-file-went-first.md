# A new file can take the place of one that changes or leaves

An independent tester (a model) found it. An ASOF join gave 2, where a table that was synced more often gave 3. A sync's
files are placed by their times, as those of a correction are. This is still open.

We put every file with a new name last, and undid that. A second tester (a model) showed that it moved old rows behind
newer ones whenever they got another name, as when Delta rewrites a file for a deletion, or a folder's open file is
closed. That is the commoner case. A fix must tell such files from new ones, which Delta's commits could do, and a
folder's listing can't.

Test: `test_a_new_file_goes_last_whatever_its_times` in tests/e2e/sync/test_sync_order.py is expected to fail.
