# A busy host went on using its old certificate

**Found.** An independent tester (a model) granted a host one more table, which stayed `no_grant`.

**Cause.** Pooled connections were kept whatever had opened them.

**Fix.** A connection from before a reload is not used again.

**Test.** `test_a_host_that_is_in_use_gets_the_grants_of_its_new_certificate` in tests/e2e/net/test_revoked_origins.py.

**Cost and limits.** New handshakes after each renewal or revocation.
