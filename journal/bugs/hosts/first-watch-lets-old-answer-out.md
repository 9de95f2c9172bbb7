# A host's first watch let an older answer out

**Found.** An independent tester (a model). A latest query answered from `t@2` while the host's first `watch t` was asking for
the head. A slow query then answered from `t@1`, with a higher release number. It needed no fault.

**Cause.** A watch raises the floor without overtaking running queries, so the host notes where answers alone have put it. The
first watch took that from the floor as it was before its head check.

**Fix.** It reads the floor under the lock that answers hold to raise it.

**Test.** `test_a_first_watch_beside_a_newer_answer_lets_no_older_one_out` in tests/e2e/host/test_host_versions.py.
