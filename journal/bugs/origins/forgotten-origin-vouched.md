# A forgotten origin vouched from an etcd that was left behind

**Found** by an independent tester (a model). After the tier had moved to another etcd, 9 of 60 new hosts got an old
version as the latest.

**Cause.** A move waits for every member, but a forgotten origin is none, and it still answered.

**Fix.** It refuses head checks and searches for commits and receipts. It still follows the catalog, so that it can be
readmitted. We left clients asking the addresses in their configs, since that is how they find a tier that has moved.

**Test.** `test_a_forgotten_origin_vouches_for_nothing_until_it_is_readmitted`.
