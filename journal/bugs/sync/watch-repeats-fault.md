# `sync --watch` reported a standing fault again and again

**Found.** An independent tester (a model), with six bad files.

**Cause.** A message was compared with the last one only, and which files it names depends on a race between the jobs.

**Fix.** The watch remembers each problem since its last success, and is silent while a round names one of them.

**Test.** `test_watch_tells_of_several_bad_files_once` in tests/e2e/sync/test_sync_evidence.py.
