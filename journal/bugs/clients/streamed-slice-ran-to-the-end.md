# A streamed slice of two lazy frames ran to the end

**Found.** An independent tester (a model) got 30 rows from `concat([t, t]).slice(-30, 10)` with Polars' streaming engine.
0.2.0 gave 10: [an earlier fix](../origins/second-head-replaces-the-first.md) caused it.

**Cause.** That fix put the source in a union with an empty frame. Polars shares that frame between two uses of the table, and
with it in the plan, the slice of the outer union loses its length. A `cache()` above such a union failed outright.

**Fix.** The empty frame is now a source that Polars may not share.

**What else we tried.** We ran 6,000 random chains of slices, sorts, filters and unions on both engines, and counted the answers
that were wrong or failed while those of `scan_parquet` were right. The bare source had 72, the earlier fix 80, and this one 14:
3 are errors, and the others that we read count a sliced union. Polars 1.44.2 gets that wrong for its own frames too:
`concat([a, b]).head(5).select(pl.len())` is 10. Making the step above the union unstreamable also mended the slice, but holds
the whole table in memory, and left the failure under `cache()`.

**Test.** `test_a_frame_that_is_used_twice_equals_a_plain_one` in tests/e2e/python/test_python_libraries.py.

**Cost.** One more Python call for each query, not measured.
