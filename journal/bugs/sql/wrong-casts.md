# Some text became the wrong number or time

**Found.** An independent tester (a model), from DuckDB's later tests. `'- '` was cast to 0, and
`'0.10000000000000000000e0'` overflowed. `strptime` took day 366 of 2021, and `try_strptime` missed `'epoch'`. `2 ^ 81`
printed as twice its value, and `'1 hour -00:30:00'` was negative. A decimal without whole digits was not valid in JSON, and
`j['2027']` missed its key.

**Cause.** Separate slips in the engine's parsers and printers.

**Fix.** Each at its place. The cause of the power's text was read in DuckDB's own later fix.

**Test.** The cases of the patches `wrong-casts` and `wrong-json` in tests/e2e/query/test_engine_patches.py.
