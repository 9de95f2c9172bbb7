# One lost root stops `lacuna log`

**Found** by an independent tester (a model). An earlier version has lost its root, and the table is mended. `lacuna log` lists nothing
while that version is among those asked for and has not expired. 0.4.0 does so too.

**Cause.** `LogJson` reads the roots of all unexpired versions, and fails if any is missing.

**Open.**

**Test.** An expected failure in tests/e2e/origin/test_open_mends.py.
