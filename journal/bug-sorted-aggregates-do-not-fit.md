# Open: a sorted aggregate of very many groups does not fit, and may crash its worker

**Found.** An independent tester (a model), with `list(x ORDER BY x)` for a million groups on a host of 400 MB. The query is
refused, or its worker dies and the message blames deep nesting. No other query suffers. 0.2.0 does the same.

**Cause.** The engine keeps each group's rows in memory to sort them. We did not trace the crash.

**Why it matters more now.** [Keeping a correlated subquery's order](bug-correlated-order.md) turns `list` and `string_agg`
over a row's own `unnest` into such aggregates, with a group for each outer row. 0.2.0 answered those, and where they fit they
are now 2.5 to 5 times slower. We keep that fix, since a wrong order is worse than a refusal. Nothing else was tried.

**Test.** Two in tests/e2e/test_open_engine.py, which are expected to fail.
