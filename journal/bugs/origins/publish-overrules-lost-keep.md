# Any publish overruled a `keep` or a drop that was away with a forgotten origin

**Found.** We found it while modelling how two retentions are joined.

**How it showed.** A confirmed `keep` was only on an origin that was forgotten, and the tier took an ordinary publish. When the
origin returned the mark did not, and the next `expire` freed the version. A lost drop vanished likewise, where the manual says
that the table stops. With `--id` both came back.

**Cause.** A publisher marks its commit as seen. That mark is part of the retention, and gave it a revision that outranks all
that was lost, as a decision about what stays must.

**Fix.** Such a mark raises the revision by one only. [Marks are joined](seen-marks-lost-in-merge.md) whichever side wins.

**Test.** The last two in tests/e2e/origin/test_returning_origins.py, and the model in `fates_test.cc`.

**Limit.** A later tag, keep, expiry or drop still decides for every version of its table that it knew.
