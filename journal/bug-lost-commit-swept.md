# A lost commit's files were freed as abandoned

**Found.** Our own notes admitted it, and an independent tester (a model) showed it by moving a lone origin's databases
away just after a publish.

**Cause.** A lease that had lapsed was taken as proof that its stage never committed.

**Fix.** If the lease is from before this process began, and the disk has a root beyond the catalog's head, the stage
and all that the root names are kept until the catalog has passed it. A first version kept the whole table, and a second
tester showed that one dropped for good was then never freed.

**Test.** `test_a_lapsed_stage_frees_nothing_of_a_commit_that_the_databases_have_lost` in
tests/e2e/test_tier_collection.py.

**Cost and limits.** A publish that stopped between its root and its commit, before a restart, keeps its files until the
table's next commit. In a tier of over three, an origin that holds files and not the root can't tell.
