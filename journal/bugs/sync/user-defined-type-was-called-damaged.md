# A user-defined type was called damage

An independent tester (a model) found it. Any type that was no list or map was read as a struct. One with an `sqlType`
is now read as that.

Test: tests/e2e/sync/test_sync_odd_logs.py.
