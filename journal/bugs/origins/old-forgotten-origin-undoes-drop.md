# Open: a forgotten origin that returns on 0.2.0 can undo a drop

**Found.** It is the 0.2.0 side of [returning histories](returning-histories.md). The origin has a version that the tier lost,
and the tier has since dropped that table.

**Cause.** 0.2.0 joins its longer history with the catalog's later retention, and writes the result to etcd itself. That looks like
a table that was made anew after the drop.

**What failed.** It writes nothing back until every member has shown its ledger, so we had upgraded members refuse that. With the real
0.2.0 the drop then held. But the origin had already stored the joined state in its own ledger, from etcd alone, and undid the drop as
soon as it was upgraded. Where the lost change is the drop, that join erases it, so no later rule can find it. We took the refusal
out again. Such an origin must be upgraded before it is started.

**Test.** `test_a_forgotten_origin_that_has_run_the_last_release_undoes_no_drop` in tests/e2e/origin/test_open_origins.py, which is expected
to fail. CI has no program of 0.2.0, so the test writes the joined state that we saw the real one store.
