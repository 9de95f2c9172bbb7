# Hosts were refused while others held the origins' turns

**Found.** The standard herd with peers off: 18 of 128 queries were refused as `overloaded`; see [slow origins](../../slow-origins.md).

**Cause.** A turn lasted for a whole read, however long, and the first hosts held two each.

**Fix.** A query's read that has waited its 2 seconds, and whose host has nothing running there, takes over a turn that is as old.
The read that had it goes on without one. Pausing or cutting it would look like a sick origin to hosts of every release.

**Test.** `test_a_short_read_gets_a_turn_during_a_long_one` in tests/e2e/origin/test_origin_server.py.

**Cost and limits.** Under such a load an origin serves up to `queue_max` more reads at once, each with a buffer of 128 KiB and
perhaps a thread, and the first hosts finish later. Past that it refuses as before.
