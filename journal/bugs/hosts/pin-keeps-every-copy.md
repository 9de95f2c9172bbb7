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

**The pin's own files.** Another tester (a model) pinned a small column of every file as well. Each file was then a pin's own, and kept its
copy, as did each row group of a compacted file. A pin now records the places that it read, as more hashes in the same list, so its format is
unchanged and it takes 16 bytes for a chunk in place of 8. Only those places are spared, or one other copy if the plan meets none of them.
Keeping just one copy would have made the pin's own queries borrow. A pin from before has no places, and keeps what it did until it is fetched again.
`test_a_pins_own_files_do_not_keep_every_copy_of_a_chunk` shows it.

**Test.** `test_a_pin_does_not_keep_every_copy_of_a_repeated_chunk` in tests/e2e/mirror/test_host_disk.py.
