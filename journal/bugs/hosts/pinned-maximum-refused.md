# A pinned maximum was refused offline

**Found.** An independent tester (a model). `fetch --pin` of a `max` or a top-N with a filter on time exited 0, and the same
query of the pin was refused offline.

**Cause.** Once all that a probe reads is held, it gave way to a plain scan. That scan also reads the column of a proven filter,
which the fetch had pinned only for the winning row groups.

**Fix.** The probe gives way only if all that the scan reads is held too.

**Cost.** One more walk of the footers before it does.

**Test.** `test_a_pinned_maximum_with_a_proven_filter_answers_offline` in tests/e2e/host/test_offline.py.
