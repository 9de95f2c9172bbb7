# Refusals came late, or for the wrong wait

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| 100 queries on a cut-off host were refused after up to 29 s, and a pinned one waited behind them | Each held a worker for its own 5 s | A run gives its worker up if others want it. Silence that other checks have met counts, from the query's arrival. |
| No refusal came while the log's pipe was full | The write blocked | A line waits 200 ms, and is then dropped and counted |
| A far host refused a query of 40 versions | Lookups that were answered used up the 5 s | Only silence does |

A thread for the log would have lost the last line before a crash.

**Cost.** A query that gave way is planned and scanned again if the origins then answer.

**Left.** A named version that lacks chunks still waits for the name and then for the fill. Silent head checks don't show
that a fill would fail, since only they need the catalog.

**Test.** `tests/e2e/host/test_hosts_under_strain.py`.
