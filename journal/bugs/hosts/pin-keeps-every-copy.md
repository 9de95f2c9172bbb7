# A small pin could fill the disk budget for good

**Found.** An independent tester (a model), in a long run. Daily files repeated one column, and a pin had one day. After about 25 other
days had been read, every fill was refused as `over_budget`, and `evict --all` freed nothing.

**Cause.** A pin is a set of hashes, so that it outlasts a compaction. Eviction spared every copy of such a hash, and each file that
is read gets a copy of its own.

**Fix.** A plan of eviction spares the copies in the pin's own files, and the first copy that it meets in each table. Any other is
evicted like an unpinned chunk, if that first one is still held when the plan comes to it. So a move in the meantime can't leave the
pin with none. A host that has already filled up frees the copies at its next eviction.

**What failed.** Sparing only the pin's own files would lose chunks that have moved to a compacted file.

**Cost and limits.** A plan notes each pinned chunk that it passes, in about 40 bytes. One copy beyond the pin's own can stay in each
table. Spare copies no longer stand in offline for one that is damaged.

**Still open.** Another tester (a model) pinned a small column of every file as well. Each file is then a pin's own, and keeps its
copy. So does each table, if there is one for each day, and each row group of a compacted file that a pin reads.
A pin records hashes, and not where it read them. Keeping just one copy would
evict chunks from the files that the pin reads, which is too wide a change to check before this release.
`test_a_pins_own_files_do_not_keep_every_copy_of_a_chunk` in tests/e2e/host/test_open_hosts.py is expected to fail.

**Test.** `test_a_pin_does_not_keep_every_copy_of_a_repeated_chunk` in tests/e2e/mirror/test_host_disk.py.
