# Open: a full etcd refuses a query of a recent time

**Found.** Independent testers (models) noted it. It neither loses data nor answers wrongly.

**Why it is open.** Settling a time is a write. Without it, a later commit under a slow clock could change the answer, so
we left the refusal.

**Test.** It is in tests/e2e/test_open_catalog.py, and is expected to fail.
