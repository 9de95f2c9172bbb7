# `9999-12-31` beside nanoseconds became infinity as a value

**Found.** An independent tester (a model), with `coalesce(lead(ts) OVER w, '9999-12-31')`. A count of those ends was 0, a sum of days lacked them, and a union
made one row of two far dates.

**Cause.** [A cast to nanoseconds saturates](../../nanoseconds.md), so that comparisons stay right. Nothing kept that infinity to comparisons.

**Fix.** The plan's times that may have saturated are traced to their uses. Where one is returned, grouped or computed with, an infinity fails. Constants and
the tables' bounds show which may have, and nothing is added to a plan that has none.

**What the fix broke.** We first marked every cast up to nanoseconds. A second tester (a model) showed that a union of two units then lost its pruning and its
ASOF tolerances, and refused a written `'infinity'`. The planner's own groups in a subquery, `DISTINCT ON`, the key of `arg_max` and compared rows were refused
too. Those are comparisons, and now pass. Bounds alone then missed a time that is made of numbers or text, so those count as far. That tester also had
`--delete-where` delete the open rows, and saw that a checked aggregate was not reused.

| Option | Verdict |
|---|---|
| Make the cast fail, except under a comparison | Refuses `least(until, '2025-01-01')` and `WHERE until < now()`, which are right |
| Take microseconds as the common type | Drops digits |
| **Check at the use** | Chosen |

**Cost.** A query that printed `infinity` for such an end now fails, and says what to write. A column that has a far time can't also have a
written infinity, and its filters may prune less.

**Left.** Two far times still compare as equal once both are nanoseconds, and are one group in `DISTINCT ON` or a correlated subquery. These still saturate unseen: a column
of text, of a client's own table or with an infinite bound, a time inside a lambda, a recursive step or a list or struct that is cast, the origin of `time_bucket`, `approx_quantile`, and a sum with an interval that is not constant or is
under a century.

**Test.** tests/e2e/query/test_far_times.py, with microseconds as the oracle.
