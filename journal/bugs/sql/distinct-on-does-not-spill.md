# DISTINCT ON with an order did not spill

**Found.** An independent tester (a model). Four million keys in 500 MB were refused as `out_of_memory`, with room to
spill.

**Cause.** The engine keeps each group's best sort key in memory that it can't write out.

**Fix.** After running out of memory, the query is planned again with a window and a filter, which sort and spill. A
query that fits pays nothing.

**Test.** src/query/series_test.cc.
