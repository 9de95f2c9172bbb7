# A lost commit's files were freed as abandoned

**Found.** Our own notes admitted it, and an independent tester (a model) showed it by moving a lone origin's databases
away just after a publish.

**Cause.** A lease that had lapsed was taken as proof that its stage never committed. So was an expiry, for any file that
no known version named.

**Fix.** The only trace of such a commit is its root, beyond the catalog's head. Before an origin frees anything, it
asks the others for such roots. All that one names is kept until the catalog has passed it, unless its holder has
watched its publish from the start. A root with no lease at all stops an expiry's sweep, and `cluster status` says so.

**What failed on the way.** A first version kept the whole table, and a second tester showed that one dropped for good
was then never freed. The next looked only at the origin's own disk, so in a tier of five the two origins without the
root freed their copies. It also forgot that a lease was from before a restart once another origin's lease extended it. A third
tester showed that the roots of a longer history which an operator had rejected stopped all freeing, so their numbers are
now passed over.

**Tests.** The three tests of lost commits in tests/e2e/origin/test_tier_collection.py.

**Cost and limits.** A sweep that has something to free makes one more call to each origin, and frees nothing while three
are silent. A publish that stopped between its root and its commit, before a restart, keeps its files until the table's
next commit. Origins of 0.2.0 are not asked. Once the tier has given the lost number to another commit, the lost root
is like that of any publish that lost a race.
