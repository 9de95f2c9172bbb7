# One query left partials that lacked groups

**Found.** An independent tester (a model) ran a `DISTINCT ON` over a joined `GROUP BY`, with a list of symbols outside.
Later queries lacked every other symbol.

**Cause.** A scan's conditions may come from above the aggregate, and are in no key. The reader dropped rows by them all
the same.

**Fix.** Conditions now only choose row groups, and are cleared in one place before any partial is computed. Results
that 0.2.0 kept are never read, since their file is tied to the program that wrote it.

**Test.** tests/e2e/reuse/test_reuse_history.py draws queries that share an aggregate or top-N, and compares each with a host
that keeps nothing. Both of its seeds fail on 0.2.0.

**Cost and limits.** A joined aggregate no longer drops rows by the join's keys while it decodes them. The recipe's
lookup drops them just afterwards.
