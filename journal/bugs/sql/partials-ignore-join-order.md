# Partials broke ties by the large table

**Found.** An independent tester (a model). Over `venues JOIN trades`, `first(price ORDER BY ts)` changed when another
column ruled partials out.

**Cause.** Partials take rows in the order of the scanned table, whichever side it is.

**Fix.** An aggregate keeps its partials only if its first key for ties is that table's row number. So this form is now
computed afresh. A top-N keeps them, with the small side's row number as one more key.

**Test.** tests/e2e/query/test_row_order.py.
