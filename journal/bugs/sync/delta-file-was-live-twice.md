# An older deletion vector was applied to a file that was added again

An independent tester (a model) found it. Files were known by path and vector, so a `remove` without its vector left the
path live twice. They are now known by path, and the newest `add` counts. Two in one commit or checkpoint are refused.
The next sync mends a table.

Test: tests/e2e/sync/test_sync_odd_logs.py.
