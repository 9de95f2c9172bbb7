# Local nanoseconds were compared with instants by the wall clock

**Found.** An independent tester (a model) joined trades in local nanoseconds to zoned quotes on the night when clocks
go back, and got an older quote.

**Cause.** The engine's common type of two types is whichever has an alias, or the first of two that have.

**Fix.** The patch `nanoseconds-meet-zones` makes it `TIMESTAMPTZ_NS` in either order.

**Test.** `test_local_nanoseconds_and_instants_compare_as_instants` in tests/e2e/query/test_time_literals.py.

**Cost and limits.** A `UNION` or `coalesce` of the two now gives a zoned column.
