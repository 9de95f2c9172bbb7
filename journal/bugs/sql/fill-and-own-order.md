# fill and a window function's own order were wrong

**Found.** An independent tester (a model), from DuckDB's later tests. `fill` went from 19 and 5 to -23. `rank(ORDER BY x)`
was wrong on a frame without the current row. `fill` with its own order failed, as did `last_value` with `IGNORE NULLS` over
32,768 rows.

**Cause.** A falling series was mirrored about the wrong point. A shortcut took the window's order for the function's, and a
search ran past its tree.

**Fix.** The mirror is right and the search stops. The shortcut is left only to `lag` and `lead`, on frames from the
partition's start.

**Cost.** A rank or row number with its own order always builds a tree.

**Test.** The cases of the patch `wrong-windows` in tests/e2e/query/test_engine_patches.py.
