# A pin that exited 0 did not work offline

**Found.** An independent tester (a model) pinned on a full host, whose fill evicted footers that the query had just
read. `evict --all` did the same to a root.

**Cause.** A running query claims only chunks, and the pin checked only those.

**Fix.** Once the pin is saved, and so keeps them, the fetch brings back each root, page and footer that is gone, and
syncs them. If they have no room it is refused.

**Test.** `test_a_pin_on_a_full_host_keeps_the_footers_that_ruled_files_out` and
`test_a_pin_keeps_the_root_that_was_evicted_during_its_fetch` in tests/e2e/host/test_names_and_pins.py.

**Cost and limits.** A pin of 0.2.0 is [mended](pin-not-refilled.md) once the host is online.
