# A query of many scans had no room beside its own fills

**Found.** An independent tester (a model). Alone on a host with a small disk budget, a `UNION ALL` of twelve aggregates was refused
as `over_budget` after 50 seconds. Beside a pin of 88% of the budget, four parts waited 26 seconds.

**Cause.** The engine starts all its scans at once, and each holds a first fill of a twelfth of the budget until it is read. A query
never took room from its own fills. Fills were also sized for at least a quarter of the budget, whatever a pin left.

**Fix.** A series takes over its own fills that have been idle for five seconds, as it does another query's. They are fetched again when
they are read. Fills are sized for no more than the largest pin leaves.

**Test.** `test_a_series_of_many_scans_does_not_wait_for_its_own_room` in tests/e2e/mirror/test_large_scans.py.

**The waits.** Those queries were then answered after about 21 seconds of waiting for room. Now a scan of a series starts its first fill when it is
first read, and all of a query's scans share the five fills that one could have on the disk. A scan that has none may always start one, and
holds nothing while it waits. These are single runs of 24 scans under a budget of a fifth of their chunks, on a busy machine. We did not measure the two changes apart.

| Threads | Waited for room | Takeovers | Fetched |
|---|---|---|---|
| 2 | 5.3 s, now 0.14 | 14, now 0 | 8.8 MB, now 7.7 |
| 8 | 10.5 s, now 0.35 | 27, now 0 | 9.8 MB, now 7.7 |
| 32 | 10.7 s, now 0.43 | 28, now 0 | 9.9 MB, now 7.7 |

**What the fix broke.** A series whose own spill had the room also took over its fills, and waited 11 seconds for its refusal and
not 6. `test_a_query_does_not_wait_for_the_room_that_its_own_spill_has` failed on a busy machine. A query that spills no longer does so.
