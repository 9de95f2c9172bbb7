# A file with three damaged copies was never mended

**Found.** The project's own records, and then an independent tester (a model).

**Cause.** Repair copied only whole, sound files.

**Fix.** An origin keeps the damaged copies that it has downloaded, takes each bit from the two that agree, and checks
the result as any upload. Going by chunks would need a sound footer, and would leave the bytes between chunks.

**Test.** `test_three_copies_that_are_damaged_in_different_places_mend_each_other` in tests/e2e/origin/test_damaged_copies.py.

**Cost and limits.** Room for up to four copies of that file while it is mended.
