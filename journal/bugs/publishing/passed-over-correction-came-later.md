# A correction that was passed over was applied days later

**Found by** an independent tester (a model).

**Showed as** a job with `--allow-duplicates` and no new file that undid a newer upsert and a deletion. Without the
flag, a file that was moved to `fixes/done/` stopped the job for good as `duplicate_key`, even with `--append`.

**Cause.** A file whose bytes were in force under another path was left out, and its path was never recorded. So each
later run judged it afresh.

**Fix.** With `--allow-duplicates`, such a file is applied at once, which records it. `--append` leaves it out without a look
at its keys.

**What failed.** We also applied it without a flag, in the belief that this changes no row. Another tester showed that
it swaps values after renames, and revives those of a dropped column. That is worse than a refusal, so it was undone.

**Still open.** Without `--append`, the job stops at the next correction of one of that file's keys. The path needs a record
of its own.

**Test.** tests/e2e/publish/test_repeated_corrections.py.
