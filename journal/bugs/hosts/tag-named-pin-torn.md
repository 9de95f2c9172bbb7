# A pin that was named like a tag of one table showed half of a commit

**Found.** An independent tester (a model) fetched a join into `eod`, a tag of only one of its tables.

**Cause.** The fetch took the tag's version and the other table's latest. Versions of one fetch count as chosen together on purpose,
so their partners were not checked.

**Fix.** That waiver does not hold between a tagged table and another. So stored pins are refused as `pin_torn`, and so is the fetch.

**What failed.** We first refused a version that the user had named with `--at` too, as a second tester (a model) showed. The record
now flags it as chosen.

**Cost.** A stored pin lacks that flag, so one that was torn on purpose is refused until it is fetched again.

**Test.** `test_a_pin_named_like_a_tag_of_one_table_shows_no_half_of_a_commit` in tests/e2e/host/test_pin_fallbacks.py.
