# On a hung disk, `lacuna tables` held up queries of unchanged tables

**Found.** An independent tester (a model), on a frozen file system. 0.4.0 answered those queries.

**Cause.** Listings now raise floors, with one save for all tables. That held every table's turn while the save waited.

**Fix.** The tables whose floors stay as they are take a turn of their own, which needs no save.

**Test.** `test_a_listing_that_waits_for_the_disk_holds_up_no_unchanged_table` in tests/e2e/host/test_hung_disk.py.
