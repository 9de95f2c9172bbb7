# A spill took the host past its disk budget

**Found.** An independent tester (a model) saw 676 MB of 500, with 432 pinned.

**Cause.** Room was reserved after the fact, and a failure was ignored.

**Fix.** The worker asks the daemon for room before it writes, and so does a spool. A query whose own chunks are in the
way runs again as a series of small fills. Otherwise it waits 10 s for other queries, runs again alone, or is refused as
`out_of_memory`.

**Test.** The last two tests in tests/e2e/host/test_spilling.py.

**Cost and limits.** A query that fitted only by passing the budget is now refused. Its room is kept until it ends.
