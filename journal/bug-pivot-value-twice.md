# Open: a value that a PIVOT lists twice counts only in its first column

**Found.** An independent tester (a model), with `IN (1, 1.0)`. 0.2.0 does the same.

**Why it is open.** No fix was tried. The engine seems to look each row's value up once, so it would have to fill every
column of that value, or refuse the list.

**Test.** tests/e2e/test_open_engine.py, which is expected to fail.
