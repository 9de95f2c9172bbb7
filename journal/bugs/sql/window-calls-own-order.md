# A window call's own ORDER BY shuffled ties

**Found.** An independent tester (a model). `list(id ORDER BY ts)` and `lag(id ORDER BY ts DESC)` took tied rows in no
order.

**Cause.** Only `first_value`, `last_value` and `nth_value` were given the key for ties.

**Fix.** Every call that can tell ties apart gets it, at the cost of one more key. The ranks don't, since ties are their
peers.

The first fix also gave the key to an aggregate whose order starts the window's. That made it quadratic, as a second
tester (a model) found. The window's own sort settles those.

**Test.** tests/e2e/query/test_row_order.py.
