# Long histories outgrew etcd and the reader of a backup

**Found.** An independent tester (a model) dropped or restored tables of over 100,000 versions, and grew an index past 1
GiB. Another restored 45,000 tagged versions.

**Cause.** A table's entry listed each spared version, the index was read with a limit that its writer lacked, and a
restore's request had the limit of a small one.

**Fix.** Long lists are written as runs, and an entry that is already stored is shortened at its next change. The index
is read at any size, and the request may have 1 GiB.

**Test.** `LongRunsOfSparedVersionsAreWrittenShortAndEachTextIsReadBackAsItWas` in src/origin/catalog/records_test.cc.
The index of 1 GiB is too slow for the suite, and was tried once.

**Cost and limits.** 0.2.0 can't read runs. They are written only for upgraded publishers, or for a list of over 50,000.
