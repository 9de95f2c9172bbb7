# The wrong condition chose the row of an ASOF join

**Found.** An independent tester (a model) asked for the first quote after a delay and before an expiry, and got the
last. A macro with the time condition in it turned a join round too.

**Cause.** The rule that reads `q.ts BETWEEN t.ts - x AND t.ts` as looking back applied to any two such inequalities.
And the engine moved the parts of a nested `AND` to the end.

**Fix.** The rule now needs the same two times in both inequalities, and the manual states it. The patch
`asof-order-of-conditions` keeps the written order.

**Test.** `test_the_first_inequality_as_written_chooses` in tests/e2e/query/test_asof_tolerance.py.

**What failed.** The first fix took only `t.ts - x` for such a start. A second tester showed that this turned round joins
from `date_trunc('day', t.ts)`, which 0.2.0 had right. Any start that is computed from the end now counts.
