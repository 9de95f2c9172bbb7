# A correction that was passed over was applied days later

**Found by** an independent tester (a model).

**Showed as** a job with `--allow-duplicates` and no new file that undid a newer upsert and a deletion. Without the
flag, a file that was moved to `fixes/done/` stopped the job for good as `duplicate_key`, even with `--append`.

**Cause.** A file whose bytes were in force under another path was left out, and its path was never recorded. So each
later run judged it afresh.

**Fix.** Such a file is applied, which changes no row and records it. That costs one version, in which `rows_since` has
its rows again. `--append` leaves it out without a look at its keys.

**Test.** tests/e2e/publish/test_repeated_corrections.py.
