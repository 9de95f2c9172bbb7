# PIVOT dropped a FILTER, and mixed up columns of one name

**Found.** An independent tester (a model), from DuckDB's later tests. `PIVOT ... USING max(size) FILTER (side = 'B')` took
all rows. A pivot value with the name of a group gave the group's key, and `UNPIVOT` tested another column for null if its
`VALUE` name was taken.

**Cause.** The pivot's own filter replaced the aggregate's, and generated columns were found by name.

**Fix.** Both filters apply, a value's name is made distinct from the groups', and `UNPIVOT` tests by position.

**Test.** The cases of the patch `wrong-pivots` in tests/e2e/query/test_engine_patches.py.
