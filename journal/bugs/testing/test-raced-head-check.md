# A test ran three commands inside the head check's five seconds

**Found.** A full CI run on a machine with five times as much work as cores.

**Cause.** The test was wrong. It staged two tables and committed them while it held back the origin's answer, and the
host rightly gave up on that answer.

**Fix.** It stages first. The commit still falls inside the check, and the assertion is the same. An independent reviewer
(a model) confirmed that it is as strict.

**Test.** `test_a_commit_during_the_head_check_is_seen_whole_or_not_at_all` in tests/e2e/host/test_one_moment.py.

`test_more_commits_than_etcd_keeps_return` raced too, under AddressSanitizer. Its setup committed through the bare API
just after a restart, before the origin had seen a peer return. The harness now waits for that, as a publisher does.
