# Four functions were wrong at an edge

**Found.** An independent tester (a model). `atanh(-1)` was positive, a mean with an infinite time was in the year
148137, the JSON key `"*"` gave all values, and `struct_contains` missed a `FLOAT`.

**Cause.** A wrong special case, a missing one, quotes that were forgotten, and a field that was cast before the common
type was known.

**Fix.** Three are mended in the patch `wrong-values-at-edges`. The mean is refused, with the filter that leaves such
times out, since its state has no room to note them.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.
