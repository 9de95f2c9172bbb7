# What a mend still gets wrong

**Found.** An independent tester (a model). It read [the fix of mends](mend-was-a-fresh-publish.md), and found four
faults. Once a file's own version has expired, its mended entry has wrong bounds if a column was widened or a name
reused, so filters miss its rows. After a page of names is lost, the original of a re-encoded or sorted file is refused.
A file that was staged before `--sort-by` is sorted. The widened column and the refusal came with that fix.

**Cause.** By reading only: `Originals::Restage` drafts on the head's root when the file's version is gone, and
`CompleteNames` restages without the sort and the encoding that an upload gets.

**Fix.** None has been tried. The earlier fix stays, since without it a mend moved values between columns and doubled
rows in silence.

**Test.** The expected failures in tests/e2e/origin/test_open_mend_*.py.
