# A correlated aggregate of no rows lost its row

**Found.** An independent tester (a model) lost a symbol without trades from a `LATERAL` union of two `max`es.

**Cause.** The engine leaves that row out where a missing row reads as nulls anyway. It assumed so unless a projection said
otherwise, and so also below set operations, `DISTINCT`, filters, windows and joins, and beside constants.

**Fix.** With the patch `totals-of-no-rows` it must prove it: only projections stand above the aggregate, and each of their
columns is null if the aggregate's are.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.

**Cost.** The other shapes keep an outer join with their outer values. A plain `(SELECT max(x) ...)` is planned as before.
