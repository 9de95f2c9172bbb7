# `9999-12-31` beside nanoseconds became infinity as a value

**Found.** An independent tester (a model), with `coalesce(lead(ts) OVER w, '9999-12-31')`. A count of those ends was 0, a sum of days lacked them, and a union
made one row of two far dates.

**Cause.** [A cast to nanoseconds saturates](../../nanoseconds.md), so that comparisons stay right. Nothing kept that infinity to comparisons.

**Fix.** The plan's times that may have saturated are traced to their uses. Where one is returned, grouped or computed with, an infinity fails. Nothing is
added to a plan that has no such cast.

| Option | Verdict |
|---|---|
| Make the cast fail, except under a comparison | Refuses `least(until, '2025-01-01')` and `WHERE until < now()`, which are right |
| Take microseconds as the common type | Drops digits |
| **Check at the use** | Chosen |

**Cost.** A query that printed `infinity` for such an end now fails, and says what to write. So does a stored infinite date that is cast to nanoseconds and
used as a value, since the check can't tell it from a far one.

**Left.** Two far times still compare as equal once both are nanoseconds. A column of text that is cast, a time inside a list or struct that is cast, and a
sum with an interval that is not constant or is under a century still saturate unseen.

**Test.** tests/e2e/query/test_far_times.py, with microseconds as the oracle.
