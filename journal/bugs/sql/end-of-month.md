# A month less a microsecond ended up to three days early

**Found.** An independent tester (a model) added `INTERVAL '1 month -1 microsecond'` to a zoned 1 March, and got the 28th.

**Cause.** The calendar has only milliseconds. The borrow from the microseconds went into it before the months did.

**Fix.** The borrow is added with the rest of the time, last.

**Test.** The cases of `zoned-arithmetic` in tests/e2e/query/test_engine_patches.py.
