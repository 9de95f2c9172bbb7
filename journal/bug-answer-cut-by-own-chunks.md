# Open: a long answer is cut if its own chunks have the room for its spill

**Found.** An independent tester (a model). A join whose chunks take four fifths of the budget ends as `out_of_memory` after
22 of its 96 MB. 0.2.0 answered it, by passing the budget. The answer is reported as failed, and nothing is wrong or lost.

**Cause.** One fill keeps its room until the query ends. The cure is to [start again as a series](bug-spill-passes-budget.md),
which can't be done after the first byte.

**Tried.** We started such a query again just before its first byte, if it had spilled by then. But this join spills
nothing until it has sent 9 MB. Starting every long answer of a large fill as a series would leave less held after
ordinary exports, against promise 8. Letting the spill take its own fill's room fails at the next read, which needs
all of that room back.

**What is left to try.** A fill that gives up its chunks one by one, and fetches one again if it is read twice.

**Test.** `test_a_long_answer_is_not_cut_because_its_chunks_have_the_room` in tests/e2e/test_open_hosts.py.
