# A forgotten origin that returned on 0.2.0 could undo a drop

**Found.** It is the 0.2.0 side of [returning histories](returning-histories.md). The origin has a version that the tier lost,
and the tier has since dropped that table.

**Cause.** 0.2.0 joins its longer history with the catalog's later retention, and writes the result to etcd itself. That looks like
a table that was made anew after the drop.

**What failed.** It writes nothing back until every member has shown its ledger, so we had upgraded members refuse that. With the real
0.2.0 the drop then held. But the origin had already stored the joined state in its own ledger, from etcd alone, and undid the drop as
soon as it was upgraded. Where the lost change is the drop, that join erases it, so no later rule can find it. We took the refusal
out again.

**Fix.** What failed came too late, since 0.2.0 had read etcd by then. Once a tier has switched to this release's rules, its roster lacks the key
`seats`. 0.2.0 requires that key, and reads the catalog whole or not at all, so it joins nothing. We checked that in its source. An origin that
had already run 0.2.0 against a tier of 0.3.0 has the joined state in its ledger, and no rule can find it there. Empty its data folder.

**Test.** `ASwitchedRosterLacksTheKeyThatEarlierReleasesNeed`, in src/origin/catalog/seating_test.cc. The test that wrote 0.2.0's joined state into
a ledger is gone, since that program can no longer reach the state.
