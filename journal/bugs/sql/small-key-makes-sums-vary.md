# A sum of floats varied with the type of a join's key

**Found.** An independent tester (a model). Joined on a `SMALLINT`, or under a list of floats, it gave 7 sums in 12
runs.

**Cause.** The lookup that partials use took only three types, so the engine added the rows up in any order.

**Fix.** It takes every type that is not nested, at no cost.

**Test.** tests/e2e/query/test_row_order.py.
