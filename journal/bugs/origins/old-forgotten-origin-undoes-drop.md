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
had already run 0.2.0 against a tier of 0.3.0 has the joined state in its ledger.

We wrongly held that no rule can find it there. But a table that is made anew is younger than the drop, and the lost version is older. So an origin
that is ahead of a dropped table in the catalog compares the two times, and stops the table for the operator to choose. It does so only for drops
from before 0.4.0, so a wrong clock can't stop a table of today. Where the join erased a drop that only that origin had, the operator had given it up.

**Tests.** `ASwitchedRosterLacksTheKeyThatEarlierReleasesNeed`, and `test_a_ledger_that_0_2_0_has_joined_with_a_drop_does_not_undo_it`, which writes
that state into a ledger and does not run 0.2.0.
