# Some sound files could not be sorted, thinned or exported

**Found.** An independent tester (a model). DuckDB's `PARQUET_VERSION V2` with a 32-bit hash or address was published and
read rightly. Every deletion and sort of it failed, and pyarrow could not read its export. So did a rewrite of a file
with a data page of no values.

**Cause.** A publish checks a file with the engine, and a rewrite reads it with Arrow. DuckDB works out differences in 64
bits, so some take 33, which Arrow refuses. And Arrow gives an empty batch for an empty page, which we took for the end.

**Fix.** Rewrites pass over empty pages, and decode 32-bit differences in 64 bits. An export writes DuckDB's file again if the
span of such a chunk may be that wide. This holds for the files that tables already have.

**Test.** tests/e2e/mend/test_pages_that_arrow_refuses.py.

**What failed.** It missed [files that were rewritten in part](../exports/export-keeps-wide-differences.md).
