# Files behind a Delta checkpoint came in the order of their clocks

The manual admitted it. A checkpoint has no order, and we never read the
commits before it, though a log keeps them for 30 days by default.

A sync now replays those that it has not seen, only for their order. That costs a listing and one request for each such
commit: all that the log has at a first sync, and none while the source is idle.

Where the commits are gone, a table that tracks its rows still tells: each file's `baseRowId` is drawn in the order of the commits, and
the sync now goes by that. Other files still go by time, since nothing else records their order. The test's log is written by hand.

Test: tests/e2e/sync/test_sync_order.py.
