# One bad copy of three failed backups and exports

**Found.** An independent tester (a model) flipped a bit in one copy's page index.

**Cause.** Bytes between chunks have no hash of their own, so nothing made a download try another copy.

**Fix.** If the whole file fails its check, those bytes are read again until two copies agree. That also tells the
origins to check theirs.

**Test.** `test_damage_between_the_chunks_of_one_copy_fails_no_download` in tests/e2e/origin/test_damaged_copies.py.

**Cost and limits.** In that case a sound copy is checked needlessly too.

**Two bad copies.** A later independent tester (a model) showed that two copies with such damage still failed most runs.
A refused copy is set aside once its origin has checked it, so the download now asks again up to four times. A file with
no good copy takes three seconds longer to fail. The test is
`test_damage_between_the_chunks_of_two_copies_fails_no_download`.
