# An origin that was down counted as a copy that it never had

**Found** by an independent tester (a model). A lone origin of 0.4.0 is upgraded and becomes five, and two of the new ones are
down. A commit is confirmed with 19 of 61 files on one copy, and later commits do not count again.

**Cause.** [The count for an old head](old-head-of-a-grown-tier.md) took every silent owner to have its copies. It also passed over
a file that no origin which answered had, though the origin that was down had its only copy.

**Fix.** A silent owner counts only if it is *stocked*: it has said in a ping, under the present placement, that it has all its
share. 0.4.0 says that too. Any other silent owner's copies are made elsewhere. A file that nobody shows passes
for lost only if no origin that is down can have it. The same rule now serves a tier that has grown.

If the parent can't be given its copies, a commit counts its own version, so removing a lost file never waits for that file.

**Not chosen.** Replacing every silent owner's copies needs no word from it, but each restart of a rolling upgrade could then stop a
large table for hours.

**Cost.** The word is kept in memory. An origin that has started since the other went down does replace that one's copies, at
each table's first commit after the upgrade. If a file is on no origin that answers and one of its owners is down, that commit
is refused until the owner returns, unless it removes the file.

**What it broke.** An independent tester (a model) had it replace a dead origin's share on disks that were 83% full. That filled them,
and stopped every table. Stand-ins now keep their last tenth here too, as in repair. So that one table's commit is refused until
the origin returns or there is room. We did not let it pass, since nothing then shows that the files have a third copy.

At first an origin was stocked only without surplus copies. But in a rolling upgrade each has some from the last one's absence, so
that tester saw whole shares replaced. A surplus now only keeps a file from passing for lost.

**Tests.** Those of old heads in tests/e2e/origin/test_grown_tier.py. Two of them guard against the first attempt's faults: a wait
for a hung origin at each table, and a lost file that refused every commit.
