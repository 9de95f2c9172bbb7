# An endless recursion never ended beside a scalar subquery

**Found.** An independent tester (a model). With `row_number() OVER ()` and a `LIMIT`, a recursion that had no end ran until
its timeout once it was compared with `(SELECT min(...))`.

**Cause.** [An earlier fix](recursion-unorders-other-rows.md) sorts a join's rows before it numbers them, and such a subquery
is a cross product.

**Fix.** A recursion's product with one row becomes a single join, whose sides and order the optimizer keeps. It needs no sort.

**Test.** `test_a_long_recursion_is_numbered_as_it_goes_beside_a_scalar_subquery` in tests/e2e/query/test_row_order.py.
