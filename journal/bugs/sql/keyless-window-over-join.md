# `OVER ()` took a join's rows as threads gave them

**Found.** A developer (a model), while looking for more of [this kind](../../order-derived-once.md). `row_number() OVER
()` after a join went by whichever side the optimizer probed with.

**Cause.** Only a window that sorts had been given the order of its rows.

**Fix.** Rows that come in no promised order are sorted before such a window. `mode` also takes any of the values that
tie. Giving it the order mended that, but a tester (a model) found that it then kept every row and ran out of memory, so
that was undone.

**Test.** tests/e2e/query/test_row_order.py.
