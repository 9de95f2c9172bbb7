# A pin outlasted its chunks

**Found.** We knew of it. An independent tester (a model) overwrote `presence.db`, and the pin was still listed with its
size, but was refused offline.

**Cause.** Nothing fetched a pin's chunks again.

**Fix.** At its start, and after any damage, the host looks for each pin's hashes in the trees of the pin's versions, and
fetches what it lacks. `status` says that the pin is incomplete meanwhile. This also mends
[the pins that lost metadata](pin-loses-metadata.md).

**Test.** `test_a_pin_is_fetched_again_after_its_database_is_lost` in tests/e2e/host/test_names_and_pins.py.

**Cost and limits.** It fetches the pinned files' footers for every column. Our first version missed what `rows_since`
read of the name index and of the versions in between, as a second tester showed. Damage that nothing has read yet needs `lacuna verify`.

**A gap in the fix.** A third independent tester (a model) showed that a file of two pinned versions got back only the
first one's columns. A file is now visited once for each set of columns:
`test_a_pin_gets_back_a_column_that_only_its_older_version_has`.
