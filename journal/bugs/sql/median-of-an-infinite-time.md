# A median took an infinite time for a number

**Found.** An independent tester (a model). The median of a time and `infinity` lay in the year 148137.

**Cause.** The engine drew a line between the two stored numbers, and did so in doubles, which also rounded the last
microsecond of 9999 into the next year.

**Fix.** The patch `wrong-time-medians` gives the infinite end, as our nanoseconds already did, and computes in 64 bits.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.
