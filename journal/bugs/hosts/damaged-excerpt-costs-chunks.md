# A damaged excerpt cost all the chunks of its file

**Found.** Our own notes admitted it, and an independent tester (a model) saw it.

**Cause.** A file that is [held by column](../../footers-by-column.md) has no footer, so only its excerpt says where its chunks lie.
Any lookup that found the excerpt damaged removed the file.

**Fix.** A lookup now leaves such a file as it is, and counts it as damaged. The next query or pin that needs it fetches the
whole footer, since it can't know which columns are held, and the excerpt is cut again.

**Tests.** The last two in tests/e2e/fill/test_footers_by_column.py, and `TheChunksOfADamagedOne*` in src/mirror/stored_excerpt_test.cc.

**Limits.** Eviction and `verify` can't place such chunks and fetch nothing, so they remove the file if they meet it first.
