# A backup without the last version gave etcd's table no records

**Found** by an independent tester (a model), from reading [the fix that bounds etcd](steady-use-filled-etcd.md). A tier of
one or two origins used to rebuild its ledgers from etcd alone. Now it needs a backup, and only one with the very last
version would do.

**Cause.** Each source of records had to supply them all.

**Fix.** A backup's records are joined with etcd's last 64. So a tier that has lost only its ledgers loses no version.

**Left.** If the disks are lost too, so are the later versions, and `restore` says to empty the tier, as in 0.4.0. If records
are missing between the two, it says to empty etcd and restore again. Keeping all records in etcd is what filled it.

**Tests.** The last two in tests/e2e/origin/test_etcd_size.py, which follow both pieces of advice.
