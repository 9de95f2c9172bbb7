# Files behind a Delta checkpoint came in the order of their clocks

The manual admitted it. A checkpoint has no order, and we never read the
commits before it, though a log keeps them for 30 days by default.

A sync now replays those that it has not seen, only for their order. That costs a listing and one request for each such
commit: all that the log has at a first sync, and none while the source is idle. Files whose commits are gone still go
by time, since nothing else records their order.

We tried the files' `baseRowId` in a table that tracks its rows, and undid it. An independent tester (a model) showed, with a log written by
hand, that ids which were filled in later shuffle days whose times were right. A checkpoint does not tell which ids those are.

Test: tests/e2e/sync/test_sync_order.py.
