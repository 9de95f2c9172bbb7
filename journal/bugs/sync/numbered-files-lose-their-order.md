# `part-10` went before `part-2`, and an ASOF join took the wrong quote

**Found.** From a public report against another system, repeated on our data: one sorted append that PyIceberg split into twelve files.

**Cause.** Every source was sorted by address as text, after at most one number of its own.

| Source | Was | Is |
|---|---|---|
| Iceberg | Sequence number, then address. Version 1 has no such numbers, so its commits came in the order of random names. | Commit, then the manifests' own order |
| Delta | Time of writing, then address. Tasks that finish out of turn changed places. | The log's order. A file that gets a deletion vector keeps its turn. |
| Spark's sink | Address, which begins with the task's number, so batches were interleaved | The log's order |
| A folder in S3 | Key, which also puts `9-late/` before `9/`, unlike a folder on disk | Level by level, with numbers by value |

Comparing numbers by value alone would have passed the report's case, and none of the first three rows. A Delta checkpoint has no
order, so its files still go by time, and then by name. We do not read the commits before it, which may be gone.

An export gave its files a place only if their names did not sort as text. They must now sort both ways, since other readers use
the one and a publish the other.

Files that a table has keep their places.

**Tests.** tests/e2e/sync/test_sync_order.py, and `test_names_that_sort_only_as_text_get_their_place`.
