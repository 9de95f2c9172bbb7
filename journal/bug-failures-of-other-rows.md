# Functions failed on rows that they were kept from, and TRY gave garbage

**Found.** An independent tester (a model) got only nulls from `try(payload->>'qty')` on a published column with one bad value,
and unset memory after the first 2,048 rows. No `WHERE` or `CASE` could guard the call, and `--delete-where` with such a
`try` deleted sound rows. The distance between two lists failed
if a row nearby had none.

**Cause.** The engine runs a function once on a column's whole dictionary, unless the function declares that it can fail. Many
that can do not. After a failure, the half-filled result passed for complete. The same missing mark let a JSON reader run
ahead of its guard. The distances checked all of a vector's items for nulls, and a missing list leaves one there.

**Fix.** With the patch `failures-of-other-rows`, a function that fails on a dictionary goes back to the rows themselves. The
readers of JSON count as able to fail on plain text. The distances check each row's own items.

**Test.** tests/e2e/test_skipped_rows.py.

**Cost.** JSON in a column of text is parsed for each row, and no longer once for each entry of the dictionary. Functions such
as `to_timestamp` stay unmarked, since a filter on them could then not prune through a view.
