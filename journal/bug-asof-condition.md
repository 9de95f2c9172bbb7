# The wrong condition chose the row of an ASOF join

**Found.** An independent tester (a model) asked for the first quote after a delay and before an expiry, and got the
last. A macro with the time condition in it turned a join round too.

**Cause.** The rule that reads `q.ts BETWEEN t.ts - x AND t.ts` as looking back applied to any two such inequalities.
And the engine moved the parts of a nested `AND` to the end.

**Fix.** The rule now needs the same two times in both inequalities, and the manual states it. The patch
`asof-order-of-conditions` keeps the written order.

**Test.** `test_the_first_inequality_as_written_chooses` in tests/e2e/test_asof_tolerance.py.

**Cost and limits.** A join such as `q.ts BETWEEN date_trunc('day', t.ts) AND t.ts` looked back in 0.2.0, against the
manual, and now looks ahead. Write `t.ts >= q.ts` first.
