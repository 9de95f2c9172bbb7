# A correction that was replaced no longer stood for its rows

**Found.** An independent tester (a model). After `--replace fix.parquet`, replacing the day doubled the corrected key.

**Cause.** Only an upsert wrote the note that links a file to those that it corrected.

**Fix.** A file that takes the place of a correction is noted as correcting that, so the same chain leads to it.
[A note for every replacement](reload-doubles-a-stand-in.md) has since taken over from that.

**Cost.** A replacement follows each note of an upsert once more.

**Test.** `test_a_correction_that_was_replaced_still_stands_for_its_rows` in tests/e2e/publish/test_moved_rows.py.
