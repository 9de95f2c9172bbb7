# Two joins damaged the vectors that they reused

**Found.** An independent tester (a model). `x > ANY (subquery)` replaced the fields of the struct `x` with unset memory, and
`ASOF RIGHT JOIN` failed or crashed if its left side had a list or a struct.

**Cause.** The first took one row of the struct at a time, and gave the other side's number of rows for the struct's own. Its
fields were then flattened in place, for too few rows. The second wrote its unmatched rows into a chunk that was empty but
still sliced.

**Fix.** The patch `reused-vectors` gives the right count, to lateral table functions too, and resets the chunk.

**Test.** tests/e2e/query/test_skipped_rows.py.
