# A correction that was passed over was applied days later

**Found by** an independent tester (a model).

**Showed as** a job with `--allow-duplicates` and no new file that undid a newer upsert and a deletion. Without the
flag, a file that was moved to `fixes/done/` stopped the job for good as `duplicate_key`, even with `--append`.

**Cause.** A file whose bytes were in force under another path was left out, and its path was never recorded. So each
later run judged it afresh.

**What failed.** We applied such a file at once, which records its path, in the belief that this changes no row. Another
tester showed that it swaps values after renames, and revives those of a dropped column.

**Fix.** The path goes among [the files that were left out](left-out-names-were-forgotten.md), with the version that had
applied those bytes. The entry does not count once that version is rolled back, or its table dropped. A file that has
the inode and time of an applied one is that file, so it is no rival of the run's new corrections, and
`--allow-duplicates` does not apply it. If its keys had changed before it moved, it may have been fetched back on
purpose, so that still needs `--append`.

The entry first went by the path and the bytes alone. A tester showed that a later correction with both was then lost, so it
now has the file's inode and time too. That tester also saw an allowed equal lose to another file of its run, which again fails as
`duplicate_key`.

**Cost.** A run with such files reads the receipts at each draft, and writes one if a path is new.

**Test.** tests/e2e/publish/test_repeated_corrections.py.
