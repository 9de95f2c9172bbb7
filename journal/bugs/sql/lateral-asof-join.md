# A lateral ASOF join gave every earlier row

**Found.** An independent tester (a model), from DuckDB's later tests and issues. So did any `ASOF` join whose right side
reads the left. A lateral `json_each` failed `WITH ORDINALITY`.

**Cause.** The dependent join that takes its place knows nothing of `ASOF`. The ordinal's place was that among all columns,
and `json_each` gives only those that are used.

**Fix.** Such a join is refused, as is a `POSITIONAL` one, and the error names the keys in `ON`. The ordinal goes where its
column is.

**Test.** The cases of the patch `wrong-laterals` in tests/e2e/query/test_engine_patches.py.
