# A follower erased committed chunks

A file that was spread counted as committed only if the follower saw it in the version that it moved to. A host that was off, or behind,
during the commit and a compaction never saw it, and erased it as abandoned. Its chunks were then fetched again, against promise 8 if a query had read them.

While it has spread files in doubt, the follower now reads what the versions that it skipped removed, up to 256 of them. And a file that any
query reads counts as committed, however many were skipped.

Test: `test_it_keeps_a_spread_that_was_committed_and_compacted_while_it_was_off` in tests/e2e/follow/test_spreading.py.
