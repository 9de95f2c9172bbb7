# A sorted aggregate of many groups did not fit, and crashed its worker

**Found.** An independent tester (a model), with `list(x ORDER BY x)` for a million groups on a host of 400 MB. The query was
refused, or its worker died. [Keeping a correlated subquery's order](correlated-order.md) had turned `list` and
`string_agg` over a row's own `unnest` into such aggregates, so queries that 0.2.0 answered failed too.

**Cause.** The hash table kept every group's rows in states that can't spill, with a whole chunk for each group of over 16.

The crash was another fault, which any aggregate with a destructor could meet. The engine counted a new row, and then loaded
its spilled block to zero the states. If there was no memory for the block, the cleanup destroyed whatever bytes were there.
That corrupts the heap, and a query that runs out of memory is tried again in the same process.

**Fix.** With the patch `sorted-groups`, such a query sorts its rows by group, as a window does, and aggregates one chunk's
groups at a time. With `states-after-no-memory`, the block is loaded before the row counts, and the cleanup can't throw.

**Test.** tests/e2e/query/test_sorted_groups.py.

**What failed.** The first version freed its arena after each chunk, while the results of `string_agg` still pointed into it.
The new test found that. It also sorted every row for an aggregate whose `FILTER` keeps a few, which a second independent tester
(a model) found.

**Cost.** These queries give their groups in another order, which was never promised. Ten million rows in 50 groups take
up to twice as long, and a million small groups a third as long. With `DISTINCT` in any aggregate, a `FILTER` on each sorted one, text
that only other aggregates read, or grouping sets, the hash table is still used. Its states are smaller now, but a query whose groups don't fit is refused.
