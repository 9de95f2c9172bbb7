# An offline host evicted for a spill

**Found.** An independent tester (a model). A query that spilled on a full host evicted another table's chunks, which
could not be fetched again, and was then refused.

**Cause.** [The fix for refused fills](refusal-evicts.md) guarded only fills. Spills and spools took room with no check.
We first changed only the manual, which was no fix.

**Fix.** Both take free room first. They evict only if the query's latest versions are confirmed, an origin answers, or every
version that it reads is pinned. Otherwise the query is refused with the way on, and a spool waits for its reader.

**What failed on the way.** We first asked the origins with no deadline, even for a spool that no query was waiting for. A
second tester saw silent origins stall each such answer for 10 s. That spool now takes only free room, and the question is
brief.

**Tests.** Those after `full_host_offline` in tests/e2e/host/test_spilling.py.

**Cost and limits.** On a full host that is offline, a large query of unpinned versions is refused where 0.2.0 answered it by
evicting. A query of a pin still evicts there, even if it is then refused: a pin must work on a full host, and nothing says
beforehand how much a query will spill.
