# An offset passed a refused batch

An independent tester (a model) found it. After the mend that the error asked for, a replay said that the channel
already had 6 rows, and the table had 4. The writer dropped a bad batch and went on, so the next offset stood for rows
that never went in.

`feed` now stops at the first refusal, with or without `--from-offset`, since any source may be resumed. A library's
writer notes a gap, and commits no later offset until a batch is written with the bad one's. Batches that were queued
behind it wait, so the mended one keeps its place.

We first took a caught `BadBatch` for consent to go on. But the end of a `with` block then flushed the queued batches
past the gap, and so could another thread. Dropping the queue failed too: a caller that skipped the bad batch would
silently lose those behind it.

The cost is that one bad batch stops a feed until someone acts. A writer without offsets goes on as before.

Test: tests/e2e/feed/test_bad_batches.py.
