# A dropped table hid the view of its name from pins and tags

**Found.** An independent tester (a model). It showed for good, on every host that had read the table.

**Cause.** With any such `--at`, the host withdrew a view if it had ever known a table of that name.

**Fix.** It does so only if the pin, or a tag that a pin remembers, has that table. Otherwise the origins say whether there is one,
or the tag names a dropped one. A
fetch records the last known version of a dropped table that a view stood for, so the pin works offline until a later one is read.

**What failed.** Our first fix gave the view's rows for a tag or time from before the drop, as a second tester (a model) showed. Hosts
that had never read the table always did. Times got [a fix of their own](time-before-drop-reads-view.md).

**Cost.** A flag in the pin's record, and one more call for such a view at a tag.

**Test.** `test_a_view_in_place_of_a_dropped_table_works_at_later_pins_and_tags` and the next in tests/e2e/host/test_definitions.py.
