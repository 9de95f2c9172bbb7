# Spark's LZ4 pages of over 256 KiB were refused as corrupt

**Found.** An independent tester (a model).

**Cause.** Hadoop cuts a large block into several pieces, and Arrow's codec expects one.

**Fix.** For files of parquet-mr, Arrow gives the pages as they are stored and we undo the framing. Arrow has no way to
replace a codec.

**Test.** `test_hadoops_lz4_blocks_of_several_pieces` in tests/e2e/mend/test_writers_values.py.
