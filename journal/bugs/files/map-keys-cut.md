# A map's key was looked up with text cut to a date

**Found.** An independent tester (a model) got a value for noon from a map of dates.

**Cause.** The step that keeps quoted text whole knew the searches of lists, and not those of maps.

**Fix.** It knows both, and gives the map's keys the finer type.

**Test.** tests/e2e/query/test_time_literals.py.
