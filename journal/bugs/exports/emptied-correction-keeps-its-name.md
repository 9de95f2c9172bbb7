# After a table took its own export, replacing a correction doubled its rows

**Found.** An independent tester (a model): an upsert, an export, `--replace-all` by that, and then `--replace` of the correction. A `--remove` left the rows.
0.4.0 was right, since its exports kept a correction whole.

**Cause.** An export writes corrected rows among the others, and the correction as an empty file. The record keeps only the last file of a name, so the name
then means that empty file.

**Fix.** To replace or remove such a file by its name is refused, with the ways on. Giving it another name in the export would let the record follow the old
one, but [our last renaming there](corrected-rows-in-a-strangers-file.md) lost rows.

**Left.** A correction that also had new keys is not empty, and nothing tells it from any other exported file. Replacing it still doubles the corrected rows.

**Test.** `test_a_correction_that_an_export_has_emptied_still_stands_for_its_rows` in tests/e2e/publish/test_woven_exports.py. The next is expected to fail.
