# A joined `LIMIT` took rows of a later part of a union

**Found.** An independent tester (a model). `(FROM history UNION ALL FROM today LIMIT 50000) JOIN names` had rows of
today, though history had enough.

**Cause.** The engine asked the pipeline's operators from the top whether order matters. The join said no before the
limit was asked.

**Fix.** The patch `union-order` runs a union's parts in turn if any streaming limit is above it.

**Cost.** Those parts no longer run side by side.

**Test.** `test_a_joined_limit_takes_the_first_part_of_a_union` in tests/e2e/query/test_limits_and_unions.py.
