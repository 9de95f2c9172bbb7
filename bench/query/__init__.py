"""One host's speed, beside DuckDB on local files and the usual caches. See docs/performance.md."""
