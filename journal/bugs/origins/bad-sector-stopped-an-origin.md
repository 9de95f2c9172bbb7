# One bad sector stopped an origin at its start

**Found** by an independent tester (a model), with an unreadable block in `ledger.db`, `catalog.db`, `leases.db` or `clock.json`.

**Cause.** Only a file with wrong bytes was set aside. One that could not be read was taken for a passing fault.

**Fix.** As on a host, a failure of the disk counts as damage if the file can't be read through. The same goes for a bucket's
log, and an unreadable record of the origin's place counts as a move. It costs one more reading of that file.

**Test.** tests/e2e/origin/test_origin_bad_sectors.py.
