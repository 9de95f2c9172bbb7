# The limit on spilling stayed as it was at the start

**Found by** an independent tester (a model). A host that started on a nearly full disk refused queries as `out_of_memory` until
it was restarted, though its budget had grown.

**Cause.** The engine's limit, the share for spooled answers and the step of their reservations were all worked out once.

**Fix.** Each is taken from the budget when it is used, and a job brings the engine its limit. The default budget also grows at
each tidying, since a query that only spills starts no fill.

**Cost.** One `statfs` every two seconds.

**Test.** `test_a_host_that_started_on_a_full_disk_spills_once_there_is_room`.
