# Lambdas and lists read the wrong values

**Found.** An independent tester (a model), from DuckDB's later tests. `list_reduce` with a start gave a row another's
captured value. `struct_pack(a := x)` in a lambda read the table's `x`. A join on a constant key, a list and a key with
nulls lost rows. `list_has_all` of a null was true, `list_grade_up` mixed ties, and a cast of over 2,048 structs crashed.

**Cause.** An index missed the start's offset, a parameter was looked up by its alias, and constant vectors were expanded to
too few rows.

**Fix.** Each at its place. The cause of the crash was read in DuckDB's own later fix.

**Test.** The cases of the patch `wrong-lists` in tests/e2e/query/test_engine_patches.py.
