# A copy by exports kept a correction that its source had rolled back

**Found.** An independent tester (a model). The next export's original was left out with a note.

**Cause.** An export with as many rows as the table passed for its own, and provenance marked deletions but not rewrites.

**Fix.** An exported file is the table's own if the table stores the very file that it was written from. A rewrite is noted,
and exports mark its inputs as they do cut files. The copy refuses such an original, and names `--replace-all`.

**What failed.** Counting rows, which a correction often keeps. A second tester's own export was not known once a compaction
had merged the cut file; such a part is now known by the table's note of the cut and its rows.

**Cost.** One note for each input of a rewrite. Rewrites by 0.2.0 have none.

**Test.** `test_a_correction_that_was_rolled_back_does_not_stay_in_a_copy`, in tests/e2e/publish/test_exports_of_corrections.py.
