# Tests that had been loosened

**Found.** An independent reader (a model) judged 28 changes to tests and rules between 0.3.0 and 0.4.0, and found 19
weaker in whole or part. Most had been made to get past a failure on a crowded machine.

| What had been given up | Now |
|---|---|
| The bound on bytes from origins held only if a query happened to take under 200 ms | On the release build, both tests go on to new versions until one does, and fail if none of 100 does |
| An overtaken answer that kept its old version only caused another try | That fails. There is another try only if the reply had begun before the newer answer, whose version is asserted too. |
| A site was destroyed only after the tier had settled | It is destroyed straight after a confirmed publish |
| Capacities were no longer lowered on a running tier | A test of its own does so, and counts the copies |
| Two fetching hosts were struck one after the other | A further test has them fetch different columns, and strikes both at once |
| The test of a full origin lost `keep`, and stopped at the first refusal | It is back whole |
| An address that accepts and stays silent was no longer tried | It is, beside the closed port |
| CI could skip the tests that mount a disk | It can't |

**Not yet restored.** The history checker's rules on slow overtaken queries, the bucket's excuses, stubs as copies,
domains, a writer's failure to open and unequal capacities. Nor the tests of a correction's place, which accept either a
proof or a refusal, and the deleted tests of folder jobs.
