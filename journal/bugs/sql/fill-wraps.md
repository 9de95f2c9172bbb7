# `fill` wrapped round on a falling unsigned column

**Found.** An independent tester (a model). From 100 to 60 it gave 1073741914 for 90. Signed integers that are far apart
did the same.

**Cause.** The engine took the difference in the column's own type. It also multiplied by a rounded share and then cut,
so that a line could miss a whole number by one.

**Fix.** The patch `wrong-fills` has one formula for all types and for both sides of the known values. It takes
differences in 80-bit floats, which hold any 64-bit integer, and divides last. A value past the type's range, or a
decimal's width, stays null. Two earlier patches lost their parts on `fill`.

**Cost.** A filled float can differ from before in its last digit.

**Test.** tests/e2e/query/test_fill.py, against exact fractions.
