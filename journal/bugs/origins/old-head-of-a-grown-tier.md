# A grown tier confirmed a commit on an old head that had one copy

**Found** as what [an earlier fix](grown-tier-confirmed-on-one-copy.md) left. A lone origin of 0.4.0 is upgraded and becomes
three. A table's next commit is confirmed while its older files are on the first origin alone.

**Cause.** A record left out a shortfall of none, so one that did not know looked like one that had all its copies.

**Fix.** A record now always says. If it does not, the commit, tag, keep or undo counts the version's copies, and makes
those that are lacking.

An upgrade always has an origin down, and replacing all its copies would hold up each table's first commit for hours. So
a silent owner counts [if it has said that it has its share](silent-owner-counted-as-a-copy.md).

**Not chosen.** The lone origin could amend its old records at its start. That misses a tier of one or two, whose new
members read the records from etcd.

**Cost.** Each table's first commit after one by an earlier release reads its pages and asks about each blob.
A record takes 30 bytes more until it is packed.

**Undone.** An independent tester (a model) showed two faults of the first version. It pinged before each table, so one hung
origin cost a tag of 30 tables a minute. And a lost file refused every commit while any origin was down.

**Tests.** tests/e2e/origin/test_grown_tier.py.
