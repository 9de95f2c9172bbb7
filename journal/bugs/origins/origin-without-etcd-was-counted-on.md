# An origin without etcd was counted on

**Found** by an independent tester (a model). One of five origins could not reach etcd, and another was destroyed. Files
stayed at two copies while the status said that any two origins might go. Such an origin also kept its live tables from
expiring, and if it was the first by address, no vote moved.

**Cause.** Repair, the status, the choice of a table's tender and that of the mover of votes all took an answer to a
ping for proof of work. But an origin does none of that work without the catalog.

**Fix.** `Peers` calls an origin adrift once its pings have said for two seconds that it lacks the catalog, while the
asker has had it. The second condition keeps an outage of all of etcd from starting a repair when it ends. All four go
by that.

**Cost.** The others replace copies that such an origin does hold, and the status does not count them.

**Test.** tests/e2e/origin/test_origin_without_catalog.py.
