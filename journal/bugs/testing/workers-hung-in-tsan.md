# Under TSan, a worker hung in the sanitizer itself

**Found by** a run under TSan on a busy machine. `test_queries_that_each_fit_the_budget_are_all_answered` stood still for 300 s.

**Cause.** We first suspected the queue for room. But the daemon was waiting for workers, and each of those was waiting for TSan's lock of
reports, which none of its threads held. TSan's background thread takes that lock to flush its symbols, and was at that line in each
hung worker. So we infer that the template forked them while it held the lock. They hung at their first report, of which the
uninstrumented engine causes many.

**Fix.** `scripts/test-sanitized` sets `flush_symbolizer_ms=0`. It hides no report.

**Test.** With the test's 48 queries, mostly on three crowded cores, 8 hosts of 15 had a hung worker, and none of 12 with the option. The release
build answered about 100 such rounds.
