# Functions failed on rows that they were kept from, and TRY gave garbage

**Found.** An independent tester (a model) got only nulls from `try(payload->>'qty')` on a published column with one bad value,
and unset memory after the first 2,048 rows. No `WHERE` or `CASE` could guard the call, and `--delete-where` with such a
`try` deleted sound rows. The distance between two lists failed
if a row nearby had none.

**Cause.** The engine runs a function once on a column's whole dictionary, unless the function declares that it can fail. Many
that can do not. After a failure, the half-filled result passed for complete. The same missing mark let a JSON reader run
ahead of its guard. The distances checked all of a vector's items for nulls, and a missing list leaves one there.

**Fix.** With the patch `failures-of-other-rows`, a function that fails on a dictionary goes back to the rows themselves. The
distances check each row's own items. If one of a scan's filters fails, it is tried again on the rows that the others keep.

**Test.** tests/e2e/query/test_skipped_rows.py.

**What failed.** Marking the readers of JSON as able to fail. That kept them out of the scan, so a test of JSON no longer ran
before the cast that it guarded. A second independent tester (a model) found that.

**Cost.** Beside another filter, one that calls a function is tested on the rows, and not by the decoder on its dictionary.
