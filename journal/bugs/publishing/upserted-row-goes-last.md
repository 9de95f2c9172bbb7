# A correction changed which tied quote was taken

**Found by** us, when we built upserts. The manual stated it as the rule.

**Showed as** an ASOF join, `last` or a bar's close that took the earlier of two tied quotes once that one was corrected.

**Cause.** An upsert marked the old row and appended its file, and a table's order was that of its files.

**Fix.** A version records where corrected rows stand, and every reader obeys that.
[The design](../../corrected-rows-in-place.md) has the first attempt, the other options and the costs.

**Tests.** tests/e2e/publish/test_corrected_places.py, the models in test_correction_sequences.py and test_mixed_jobs.py, and
src/format/moves/moves_test.cc.
