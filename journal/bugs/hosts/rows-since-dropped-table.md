# rows_since a dropped table failed unless the new rows were held

**Found.** One of our tests failed once on a busy machine. It mostly passed since the query ran again, by when its
abandoned fill had arrived. We first blamed following, and then previews.

**Cause.** Before a fetch, each named version of the table is checked for expiry, even one that only marks where
`rows_since` starts.

**Fix.** A version of an earlier table of the name is not checked, since none of its files is read.

**Test.** `test_rows_since_a_dropped_table_fetches_the_new_ones_rows` in tests/e2e/host/test_names_and_pins.py.

**Cost and limits.** None.
