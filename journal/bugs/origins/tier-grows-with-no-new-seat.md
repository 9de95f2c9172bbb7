# A tier that grows with no new address confirms too soon

**Found** by an independent tester (a model). Three origins shrink to one, and two new disks come at the old addresses. A
publish and a tag are confirmed before repair has ended. The first origin is then lost, and the version with it. So it goes
for a running tier that is given two sites' labels and loses one site. `cluster status` does warn.

**Cause.** [A commit counted its table's copies](second-site-confirmed-too-soon.md) only if the number of copies or of seats
had grown. Neither does here.

**Fix.** A seat counts its *returns*: how often it has become active again, or moved to another domain. A record has the sum of
the seats and their returns, and the level of the domains. If the sum has changed or the level has risen, the next commit counts.
`Peers` works that out together with the placement, so the two can't be of different rosters.

**Not chosen.** The seats' revisions need no new field. But they also rise when a vote moves and when an origin retires or
is forgotten, and every table would then wait for a whole repair. A hash of the members misses a tier that shrinks and grows
back between two commits.

**Cost.** After a labelling or a `retire --undo`, each table's next commit waits for its own copies.

**What it missed.** Another independent tester (a model) put one wrong site right, so that the racks became the domains. That origin's rack
had not changed, so nothing was counted. A label that changes the level is now a return too.

**Left.** 0.4.0 can't keep the new field, so returns are not counted until every origin is upgraded. First labels are noticed
even then. Sites that become racks because a site is forgotten are left to repair, like any loss.

**Tests.** Those of old addresses and of new labels in tests/e2e/origin/test_grown_tier.py, and one that leaving makes no commit wait.
