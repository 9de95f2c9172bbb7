# An origin that could not look after a table was counted on

**Found** by an independent tester (a model). One origin had a bad byte in its ledger, or had lost its `blobs` folder, and
another was destroyed. Files stayed at two copies while the status said that any two origins may go.

**Cause.** It reported no missing copy, since it could not count. The others took that for none.

**Fix.** Its pings say that it neglects a table. The others then treat it [as one without etcd](origin-without-etcd-was-counted-on.md),
and the status counts on no copies until it is mended.

**Cost.** They stand in for it in all tables, even if only one is struck.

**Test.** tests/e2e/origin/test_origin_in_trouble.py.
