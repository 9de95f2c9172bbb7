# A long answer was cut if its own chunks had the room for its spill

**Found.** An independent tester (a model). A join whose chunks take four fifths of the budget ended as `out_of_memory` after
22 of its 96 MB. 0.2.0 answered it, by passing the budget.

**Cause.** One fill kept its room until the query ended. The cure was to [start again as a series](spill-passes-budget.md),
which can't be done after the first byte.

**Fix.** If a run that can't start again finds no room, for its spill or for a later scan, its fills give theirs up. Their
chunks stay held like any others. A worker checks each chunk that it reads by its hash, so it notices one that was evicted
and asks the daemon, which fetches that and the next few in a brief fill. Offline it gives up nothing.

**What failed on the way.** Starting again just before the first byte missed this join, which spills nothing until it has
sent 9 MB. Starting every long answer as a series would leave less held after ordinary exports. Letting the spill take over
its own fill's seat failed at the next read, which needed all of that room back.

**Tests.** `test_a_long_answer_is_not_cut_because_its_chunks_have_the_room` and
`test_a_long_answer_fetches_again_what_its_spill_has_evicted` in tests/e2e/host/test_spilling.py.

**Cost.** The answer pauses for a second, or ten beside other queries, before it gives way. What is fetched again counts
towards the fetch limit.
