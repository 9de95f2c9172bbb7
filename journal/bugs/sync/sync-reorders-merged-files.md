# A sync put merged files back in the source's order

**Found.** An independent tester (a model). In a synced table that had been compacted, one deletion vector turned
`0 1 10 11 20 21` into `20 21 11 0 1`, which changes ASOF ties. 0.2.0 has it too.

**Cause.** Files that were merged with one that leaves are read again. They came back in the order in which the source lists
them, which is not the order in which they reached the table.

**Fix.** `sync/places.cc` looks up where each such file's rows were, by its holder's position and its place among that
file's parts, and commits them in that order. We first did this where a commit arranges its files. That missed the case in
which no file stays, since such a sync replaces the whole table and has no old places. An order that was lost this way
can't be found again, as only the expired merged file recorded it.

**Cost.** The merged file's footer is read.

**Tests.** `test_merged_files_that_are_read_again_keep_their_order` and the next, in tests/e2e/sync/test_sync_evidence.py.

A second tester found that a lake's new file could still come first, and that a folder whose files were all overwritten kept
their old order. The two tests beside those show both.
