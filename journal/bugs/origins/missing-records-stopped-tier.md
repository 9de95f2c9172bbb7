# One table's missing records stopped the tier

**Found.** An independent tester (a model) showed it with a joining origin, a returning one, a restore whose origin
died, and a restore onto a full etcd.

**Cause.** etcd got only the last 64 records while no member had the rest, and one table's failure failed the whole
merge. A restore wrote the ledger first, which then looked like a loss of the catalog.

**Fix.** A merge leaves such a table out, with the tables that share its commits, and looks for the records again later.
The origin refuses that table, and does not count as having vouched. An origin that is not a member writes all its
records to etcd. A restore gives the records to enough members, then writes etcd, and reaches ledgers only from there.
Putting them all in etcd would pass its quota at a few million versions.

**Test.** tests/e2e/origin/test_tier_changes.py, `test_more_commits_than_etcd_keeps_return` in test_returning_origins.py, and
`test_other_origins_have_a_long_history_before_the_catalog_names_it` in test_restored_state.py.

**Cost and limits.** Listing and joining in that state had [a bug of their own](missing-records-stopped-listing.md). A restore of
over about 30 tables that dies in its last writes must be run again, and holds their names until then.
