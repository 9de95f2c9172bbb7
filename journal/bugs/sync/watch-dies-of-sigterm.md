# `sync --watch` sometimes died of SIGTERM in place of exiting 0

**Found.** A test of the project's own failed once.

**Cause.** The signal was blocked and awaited only after the publisher's session had started threads, any of which could
be given it. That is from reading.

**Fix.** A handler exits, whichever thread runs it.

**Test.** `test_watch_outlasts_a_bad_file` in tests/e2e/sync/test_sync_folders.py, which showed it only now and then.
