# Arithmetic on zoned times was off by an hour or by days

**Found.** An independent tester (a model) compared it with PostgreSQL and with our own nanoseconds.

**Cause.** A difference counted days on the calendar. A negative interval's hours were added before its months. A day
that led into a repeated hour took the earlier time. `date_sub` cut to milliseconds.

**Fix.** The patch `zoned-arithmetic` follows PostgreSQL. A difference now rises with its time, so pruning no longer
widens it.

**Test.** The cases of `zoned-arithmetic` in tests/e2e/query/test_engine_patches.py.
tests/e2e/query/test_zoned_arithmetic.py compares with a real PostgreSQL around six changes of the clocks.

**Cost and limits.** Across a change of the clocks, `a + (b - a)` is no longer `b`, as in PostgreSQL.
