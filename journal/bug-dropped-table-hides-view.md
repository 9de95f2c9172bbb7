# A dropped table hid the view of its name from pins, tags and times

**Found.** An independent tester (a model). It showed for good, on every host that had read the table.

**Cause.** With any such `--at`, the host withdrew a view if it had ever known a table of that name.

**Fix.** It does so only if the pin, or a tag that a pin remembers, has that table. Otherwise the origins say whether there is one. A
fetch records the last known version of a dropped table that a view stood for, so the pin works offline until a later one is read.

**Cost.** A flag in the pin's record. A time before the drop now reads the view, as it did on other hosts.

**Test.** `test_a_view_in_place_of_a_dropped_table_works_at_a_pin_a_tag_and_a_time` in tests/e2e/test_definitions.py.
