# An origin on a new etcd offered an old version

**Found.** An independent tester (a model) restarted one origin of four onto an empty etcd. It filled that and vouched
for it, while the others committed to the old one.

**Cause.** Origins never compared which etcd they follow.

**Fix.** Each reports etcd's cluster id, and one that follows another does not count as heard. That alone is not enough:
origins that go back to the old etcd, which never restarted, could vouch for it without hearing the one that stayed on
the new. So a ledger notes durably that it has moved, and that origin then needs everyone, or a majority that vouches.

**Test.** `test_an_origin_on_another_etcd_waits_until_all_have_moved` in tests/e2e/origin/test_tier_changes.py.
src/origin/catalog/rule_two_catalogs_test.cc searches every order of restarts for two to five origins, and finds both
faults in the earlier rules.

**Cost and limits.** An origin that has not reached etcd since it started no longer counts as heard. The search leaves
out lost disks.
