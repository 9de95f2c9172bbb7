# A rewrite brought back a corrected row that had been deleted

**Found.** An independent tester (a model). A day was rewritten from a whole export, and one of its corrected rows was
deleted meanwhile. `--based-on` let the commit through, and the row was back. 0.4.0 kept such a row in its own file.

**Cause.** An export writes a corrected row into the file that it corrects. The check of the basis compared only the
replaced files, which the deletion had not touched, and the check for doubles looked only at the head's moved rows.

**Fix.** If rows have been taken out since the basis, `CheckNoCorrectionReturns` looks in the new files for the keys of
the rows that were moved then, and fails if the head no longer has one. No flag allows it.

**Cost.** Such a rewrite reads the basis's list of moves and those rows' keys, so it fails once their pages have expired.

**Test.** `test_a_rewrite_does_not_bring_back_a_corrected_row_that_went_since` and the two after it, in
tests/e2e/publish/test_parted_corrections.py.
