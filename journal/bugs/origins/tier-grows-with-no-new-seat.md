# A tier that grows with no new address confirms too soon

**Found** by an independent tester (a model). Three origins shrink to one, and two new disks come at the old addresses. A
publish and a tag are confirmed before repair has ended. The first origin is then lost, and the version with it. So it goes
for a running tier that is given two sites' labels and loses one site. `cluster status` does warn.

**Cause.** [A commit counts its table's copies](second-site-confirmed-too-soon.md) only if the copies or the seats in
`TierSize` have grown. Neither does here.

**Open.**

**Test.** An expected failure in tests/e2e/origin/test_open_copies.py shows the old addresses. The labels have none.
