# A query of many scans had no room beside its own fills

**Found.** An independent tester (a model). Alone on a host with a small disk budget, a `UNION ALL` of twelve aggregates was refused
as `over_budget` after 50 seconds. Beside a pin of 88% of the budget, four parts waited 26 seconds.

**Cause.** The engine starts all its scans at once, and each holds a first fill of a twelfth of the budget until it is read. A query
never took room from its own fills. Fills were also sized for at least a quarter of the budget, whatever a pin left.

**Fix.** A series takes over its own fills that have been idle for five seconds, as it does another query's. They are fetched again when
they are read. Fills are sized for no more than the largest pin leaves.

**Test.** `test_a_series_of_many_scans_does_not_refuse_itself` in tests/e2e/mirror/test_large_scans.py.

**Limits.** The waits remain: both of the tester's queries are answered, after about 21 seconds of waiting for room. Ending that needs
one share of the budget for all of a query's scans.

**What the fix broke.** A series whose own spill had the room also took over its fills, and waited 11 seconds for its refusal and
not 6. `test_a_query_does_not_wait_for_the_room_that_its_own_spill_has` failed on a busy machine. A query that spills no longer does so.
