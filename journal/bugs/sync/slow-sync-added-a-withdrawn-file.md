# A slow sync committed a file that had been withdrawn

An independent tester (a model) found it. A file came, a sync listed it, the file left, and a second sync said that the table
equalled its source. Then the first one's commit arrived. Reading the head before the source orders two syncs only if both
commit, and the second had nothing to commit.

A version for each idle sync would fence the slow one, but a watch would make one every five seconds. So a sync that has
committed looks at its source again, and goes on if something that it changed may have been put back. That covers removed and
changed files, and Delta's deletion vectors. The withdrawn row is still in the version between, as it was in the source, and stays if
the sync is killed just then. The cost is one more listing, or reading of the log, for each version that changes files.

Test: tests/e2e/sync/test_sync_overtaken.py.
