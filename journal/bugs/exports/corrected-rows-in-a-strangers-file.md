# An export put corrected rows into another day's file

**Found** by an independent tester (a model). Two days were wholly corrected, and the export wrote both into a file with the first one's name.
Once that was published, removing or reloading the first day deleted the second. The same befell a corrected row whose own day was
not exported, or lay in another partition. No release writes such exports.

**Cause.** All the rows of one gap made one file, and rows whose file was not at hand went with a neighbour.

**Fix.** Each file that has gone gets a file of its own. Rows that stand in a file which can't take them get one too, named after their correction.

**What failed.** Such a file lists [the day that it corrects](correction-exported-alone.md), so its own table refused it as a rewrite. That day
no longer counts where the correction itself is being replaced.

A file with its correction's name does not sort in its place, so the export may number all its folders. We then named it after the day that it stands in. A
third tester (a model) showed that it could so take another partition's name and be replaced with it, and that a later `--replace` doubled rows. That was
worse, and is undone.

**Cost.** Rows of several files that a re-sort had mixed can't be kept apart without a file for each row, so they still share one.

**Test.** tests/e2e/publish/test_woven_exports.py, where the numbered folders are an expected failure.
