# Parallel scans passed the fetch limit

**Found.** An independent tester (a model) saw 2.5 MB fetched under a limit of 1.5, in one query of 15 to 600.

**Cause.** Each fill was checked and counted in two steps.

**Fix.** One lock covers both.

**Test.** None of its own: the race has no hook.

**Cost and limits.** The second fill has begun by then, so a few of its chunks may arrive before the refusal.
