# JSON ignored the query's zone for microseconds

**Found.** An independent tester (a model). `to_json` wrote a zoned time of microseconds in UTC, and one of nanoseconds
in the query's zone.

**Cause.** The engine's JSON writer casts without the query.

**Fix.** With the patch `wrong-values-at-edges`, the time is cast to text before it gets there. A cast to JSON goes
through `to_json`, as it did for nanoseconds.

**Cost.** Outside UTC the text changes, and the instant does not.

**Test.** `test_the_querys_zone_applies_once` in tests/e2e/query/test_engine_patches.py.
