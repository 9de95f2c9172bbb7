# An answer started from an old version after a newer one had ended

**Found.** An independent tester (a model) saw the first byte of an answer from version 1, 6 s after a whole answer from
version 2.

**Cause.** The floor was checked at the engine's first rows, but encoders keep a small answer until its end. So does the
reply itself, up to 64 KiB, which a check at the worker's first block would have missed.

**Fix.** The session holds the first 64 KiB, and checks the floor again as they go. An overtaken query runs again.

**Test.** `test_an_answer_that_is_overtaken_before_its_first_byte_runs_again` in tests/e2e/host/test_names_and_pins.py.

**Cost and limits.** A slow query with a small answer is now overtaken in more cases, and after five runs is refused.
