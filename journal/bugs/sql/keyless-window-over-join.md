# `OVER ()` and `mode` took rows as threads gave them

**Found.** A developer (a model), while looking for more of [this kind](../../order-derived-once.md). `row_number() OVER
()` after a join went by whichever side the optimizer probed with, and `mode` took any of the values that tie.

**Cause.** Only a window that sorts had been given the order of its rows, and only some aggregates.

**Fix.** Rows that come in no promised order are sorted before such a window, and `mode` gets the order as `list` does.
Each costs a sort.

**Test.** tests/e2e/query/test_row_order.py.
