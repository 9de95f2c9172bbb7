# A query that had just been answered needed more

**Found.** `test_a_short_run_under_faults_keeps_every_promise` failed on a busy machine. A top-N was answered, and 2 ms later the same
query of the same version would have fetched 21.6 KB, on a host with no fault.

**Wrong guesses.** We suspected the probe of a top-N, whose waves depend on what is held, and then a chunk that moved between two files.
Neither fits the size: 21.6 KB is about 40 chunks of the filter's column, which the bounds prove and no probe reads.

**Cause.** The first answer left that column to [a later fill](../../proven-filters.md). That had written its chunks and was waiting for its sync.
Two questions then disagreed. "Is there anything to defer?" counted written chunks as present, so the query asked for the column itself.
"How much would this fetch?" counted only held chunks, so it passed a fetch limit of 0. No byte would really have been fetched. A known
answer hides this, since it repeats the first run's fills. The records don't show why there was none in the run that failed.

**Fix.** A column is deferred until it is held, so the repeat does not wait for that sync either. And what any fill has written never
counts against the fetch limit, which used to be so only after the query's first fill.

**Test.** `test_an_answer_needs_no_more_while_its_later_fill_is_written_but_not_held` in tests/e2e/host/test_proven_filters.py holds the sync.
