# A dated text was shifted twice as a `TIMETZ`

**Found.** An independent tester (a model). In New York, 09:30 at -05 became 14:30 at -05.

**Cause.** The text was turned to UTC, and then said to have had no offset.

**Fix.** With the patch `wrong-values-at-edges`, it is said to have had one.

**Test.** `test_the_querys_zone_applies_once` in tests/e2e/query/test_engine_patches.py.
