# A second site confirmed a version whose older files it lacked

**Found** by an independent tester (a model). A tier at one site gets a second. A publish is confirmed, the first site is
lost, and that version can't be read. So it went for a tier that shrank to one origin and grew to three between two commits.

**Cause.** [The catching up](grown-tier-confirmed-on-one-copy.md) went only by how many copies the tier could make at the last commit.

**Fix.** A record also says how many origins had ever joined. Once that has risen, the next commit holds all the table's
blobs to the rule of confirmation, which knows of domains.

**Not chosen.** Counting after every change of the roster would make each table wait for the repair after a `forget`, and for
the crossing after a labelling. The promises leave those to `cluster status`.

**Cost.** After an origin joins, each table's next commit reads its pages and asks about each blob. It waits for whatever is
short then: a second site's copies, or those of an origin that is down or retiring. On a large table that can stop a feed
for as long as the copying takes.

**Left.** A forgotten address that is readmitted is no new seat. [A later fix](tier-grows-with-no-new-seat.md) counts
that, and a labelling too.

**Tests.** Those of a second site and of a tier that shrinks, in tests/e2e/origin/test_grown_tier.py.
