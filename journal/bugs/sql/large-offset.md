# A large OFFSET ran out of memory

**Found.** An independent tester (a model) was refused `ORDER BY ... LIMIT 3 OFFSET 150000` on a small host.

**Cause.** A top-N keeps the skipped rows too, in each thread, and can't spill them.

**Fix.** A query that runs out of memory with a top-N of over 5,000 rows starts again with a sort in its place.

A second independent tester (a model) found that the worker could be killed before that. The probe that finds the deciding
row groups kept the keys of nearly the whole table, if that was in no order. If its keys would not fit, it now goes by the
row groups' bounds alone. At first it gave way to a whole scan, which fetched far too much of a table that is nearly in order.

**Test.** `test_a_large_offset_spills` and `test_a_top_n_too_large_to_rank_still_prunes` in tests/e2e/host/test_engine_limits.py.

**What failed.** Making the sort part of the present second attempt, which tells every operator to spill. A sort then
writes the smallest runs, and has too many to merge.
