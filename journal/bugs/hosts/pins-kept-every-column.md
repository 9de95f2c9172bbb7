# A pin kept, and mended, the footers of every column

**Found by** an independent tester (a model). One `SELECT *` beside a pin of 44 KB left 21 MB that nothing could evict.
After a lost database, the same pin fetched all footers, and never fitted.

**Cause.** A file has one excerpt, which every query widened, and a pin did not record its columns.

**Fix.** A pin is a set of hashes, so it now has one for each column, and one that says so. The format is the same. When
nothing else is left to evict, the excerpts of pinned files that nobody is using are cut back. A pin from an earlier
release keeps all columns until it is made again.

**Cost.** Eight bytes for each column of a pin.

**Test.** `tests/e2e/host/test_hosts_under_strain.py`.
