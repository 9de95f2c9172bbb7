# A correlated ASOF join mixed its outer rows

**Found.** An independent tester (a model) called a table macro with an ASOF join for each venue, and got one venue's rows.

**Cause.** If only the right side of an inner or right join reads the outer row, only that side is joined with the outer
values. An ASOF join then chose the nearest row among those of all outer values.

**Fix.** The patch `asof-in-lateral` gives both sides the outer values, as keys.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.
