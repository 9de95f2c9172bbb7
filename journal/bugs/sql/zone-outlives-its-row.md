# A zone in one row's text applied to the next rows

**Found.** An independent tester (a model) cast a column in which only some times name a zone. `strptime` with a zone
also took 30 February for 2 March.

**Cause.** One calendar served a whole batch, and was never set back.

**Fix.** The patch `zoned-text` resets it for each row, and checks the date.

**Test.** The cases of `zoned-text` in tests/e2e/query/test_engine_patches.py.
