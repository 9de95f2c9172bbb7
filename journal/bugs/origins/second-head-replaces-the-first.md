# A second `head` of a lazy Polars frame replaced the first

**Found.** An independent tester (a model) got 300 rows from `head(5)`, an unused `diff` and `head(300)`.

**Cause.** Polars 1.44.2 pushes limits down again after it has dropped the unused column, and overwrites the one that a
Python source already has. The source sees only the 300.

**Fix.** The source stands in a union with an empty frame, which keeps both limits, under a step that passes its rows on.

**What failed.** We compared 2,500 random chains with Polars' unoptimised answer. The plain source had 5 wrong. The union
alone had 18 or more, as it counts `tail(5)` wrongly, and a union with the source first miscounts after `with_row_index`.
`cache()` had none, but no filter passes it. Blocking limits altogether would make `head(5)` fetch the table.

**Test.** `test_limits_in_any_order_equal_those_of_a_plain_frame` in tests/e2e/python/test_python_libraries.py.

**Cost.** One Python call for each batch, not measured. A filter above a `head` is applied by Polars, as it was.

**What a second tester (a model) found.** Under `.cache()`, a later filter overwrote those of two uses of one frame, in 0.2.0
too. Polars may no longer share the source between uses, so each is a query (`test_filters_under_a_cache_are_kept`). And the
union had [a fault of its own](../clients/streamed-slice-ran-to-the-end.md).
