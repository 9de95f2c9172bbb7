# Some queries with a long IN list failed as engine_bug

**Found.** The differential test met about one in 20,000, and excused it. A run of 38,000 plans gave two, with
different causes.

**Cause.** Such a list becomes a join, whose mark the filter above hides. Ordering the joins moved the filter to where
the mark was gone. And a CTE that had such a join was copied wrongly; we did not trace which step of the copy fails.

**Fix.** With the patch `long-in-lists`, that filter stays in its place and such a CTE is not copied.

A tester later found two more invalid plans, from statistics on an anti join and from a `LATERAL` with `unnest`. The patch
`rewrites-that-lose-columns` leaves those shapes as they are.

**Test.** The cases of `long-in-lists` in tests/e2e/query/test_engine_patches.py. The differential test no longer excuses a
failure.
