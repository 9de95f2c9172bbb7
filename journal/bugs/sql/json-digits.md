# JSON numbers with a fraction lost digits

**Found.** An independent tester (a model) found that such numbers pass through a double. So
`'883406386745030.3'::JSON::DECIMAL(16, 1)` ended in .2, and `->>` cut a long fraction to 17 digits.

**Cause.** The reader kept only large integers as text. DuckDB's makers treat the cast as a fault too, in their issue
24989.

**Fix.** With the patch `json-digits`, a number also stays text if its double would be written as another number.
Casts to decimals, and to integers past 2^53, go by the text.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.

**Cost and limits.** A number of over 16 characters is formatted once as it is read. `json_contains` compares numbers
that stay text by their spelling, so `0.10000000000000001` no longer matches `0.1`.

**What the fix broke.** A second independent tester (a model) saw `0.00008` refused as a `DECIMAL(4, 4)`. The engine's own cast
of text with an exponent was faulty: it could also cut digits, or pass the type's width. `cast-text-to-decimal` now
writes such text without its exponent first.
