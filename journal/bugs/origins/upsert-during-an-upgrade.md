# An upsert during an upgrade made a version that some origins could not read

**Found.** An independent tester (a model), by reading. We then ran it with three origins upgraded and two on 0.4.0. The
upsert was confirmed, and three of the next five appends to that table failed with "the root has format 4", while
`cluster status` showed every origin as `ok`.

**Cause.** The committer let a version with moves pass once the tier had switched. But that switch is 0.4.0's, which
such a tier has made already.

**Fix.** A second switch, to rules 2, is made in the same way once every origin says that it follows them. Until then
such a commit is refused, and `cluster status` says why. Afterwards 0.4.0 refuses the roster, so it can't come back.

**Cost.** Upserts by a new publisher wait until every origin has been up and upgraded at once. There is then no going
back to 0.4.0.

**Test.** tests/e2e/compatibility/test_upserts_during_an_upgrade.py, which needs 0.4.0's program.

That test was removed once an origin refused to work beside 0.4.0, which tests/e2e/compatibility/test_old_origins.py checks.
