# A window over a LATERAL top row failed beside a subquery

**Found.** An independent tester (a model). The engine could not bind a column.

**Cause.** The filter that stands for a correlated `LIMIT` names its columns by position, and a row number that was
added below it shifted them.

**Fix.** That filter passes on all its columns until the optimizer has run, at no cost.

**Test.** tests/e2e/query/test_row_order.py.
