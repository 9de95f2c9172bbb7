# `arg_max` over a whole partition took any tie

**Found.** An independent tester (a model). A few of 500 symbols got a later high in most runs.

**Cause.** The engine adds up a frame that is a whole partition on several threads, in any order. Only `ema` had been
guarded against that.

**Fix.** Every aggregate that can tell gets the order as its own `ORDER BY`, which costs a sort of each partition.

**Test.** tests/e2e/query/test_row_order.py.
