# Every command logged a revocation

**Found.** An independent tester (a model). Once any certificate was revoked, a quiet job wrote a line of JSON each hour.

**Cause.** [Commands now ask for the list](revoked-origin-trusted.md) and remember nothing, so it was always news.

**Fix.** Only a node, which remembers the list, logs it.

**Test.** `test_a_command_that_hears_of_a_revocation_stays_quiet` in tests/e2e/net/test_revoked_origins.py.
