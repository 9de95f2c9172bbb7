# Live tables changed order, and writers left rows behind

**Found.** An independent tester (a model), before live tables were released. It compared tables with twins that were
never merged. Only the first fault is in 0.3.0, where small files are rarer.

## Order

| What showed | Cause | Fix |
|---|---|---|
| `ORDER BY ts DESC LIMIT 3` broke ties against the table's order. A merge changed the answer, and paging doubled one row and lost another. | The first wave overlooked an earlier row group that only ties | Such a row group may still win |
| A plain `compact` turned one channel's 0, 1, 2, 3, 4, 5 into 0, 1, 4, 5, 2, 3 | pandas sent integers and floats in turn, and files could pass those of another kind | In a table that is or was live, every file keeps its place |
| After a merge, `--replace` of a day put all of one feed before the other | Parts had places only in a merged file that was split | They have them in one that leaves whole too |

Tests: tests/e2e/publish/test_live_order.py.

## Writers

| What showed | Cause | Fix |
|---|---|---|
| Of 200 rows from a writer that was left open in a `multiprocessing` worker, 2 landed, with exit 0 | A forked worker skips `atexit` | The writer also has a finalizer there |
| After a batch with a bad value, `lacuna feed` committed nothing until more input came | The committing thread waited for the reading one to report the refusal | It reports it itself |
| `flush(timeout=1)` waited for as long as the origins were away | Another thread had the writer's lock | The timeout covers the lock |
| A Polars column of objects was stored as their addresses | That is what Polars hands to Arrow | It is refused |

Tests: tests/e2e/feed/test_rows_left_waiting.py.

## Expiry and merges

| What showed | Cause | Fix | Test, in tests/e2e |
|---|---|---|---|
| A restored table lost all but its last version within a second, so a backup could not undo a deletion | Restored versions keep their old times | Their time starts again at the restore | backup/test_restoring_live_tables.py |
| `live --off` and `--on` turned 30 days into an hour, and a writer with `keep_versions` undid `--off` | "Off" replaced the duration, and such a writer always made the table live | Both are remembered | publish/test_live_settings.py |
| A merge of 2.7 MB of text made a chunk of 744 MB, and took 1,279 MB of memory | Row groups were sized by compressed bytes | A quarter of the decoded size counts too | publish/test_merged_row_groups.py |

**Limits.**

- Arrow's streams have no checksum. If a producer dies inside a batch and another writes to the same pipe, the second's
  bytes fill the batch, and may be committed as its values.
- A channel that both adds a column and lacks one of the table's is refused until one of its batches has both.
