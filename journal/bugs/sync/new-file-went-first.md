# A new file took the place of one that changed or left

An independent tester (a model) found it. An ASOF join gave 2, where a table that was synced more often gave 3. A sync's
files were placed by their times, as those of a correction are. Now only a file that is read again keeps a place, and
all others go last.

Test: tests/e2e/sync/test_sync_order.py.
