# A host could not start on a full disk

**Found.** An independent tester (a model), on ext4 that was full past the reserve for root. The host's pins were then
unreadable.

**Cause.** The host deletes `spill/` as it starts and had to make it again, but the block that it freed was not its to
take.

**Fix.** It starts without the folder, which a worker makes when there is room.

The same tester saw `evict` fail there with only SQLite's words. An eviction must be recorded before it frees a chunk, or a
crash would leave holes that count as held. Room that we kept in reserve would go to root in the same way once we gave it
up. So that limit stays, and the error now says what to do.

**Test.** `test_a_host_starts_where_it_can_make_no_folder` and `test_an_eviction_on_a_full_disk_says_what_to_do` in
tests/e2e/mirror/test_host_disk.py. There is no cost.
