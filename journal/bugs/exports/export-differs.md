# An export did not read as its version

Independent testers (models) found that an export swapped two columns that had traded names, hid files from readers by
their names, turned the tickers `0700` and `700` into one number, mixed units of time and widths of floats, and gave all
zeros one sign.

The export kept each file and folder unless one of a few checks objected, and those checks used Lacuna's own types. Now a
file is copied only if each column comes from its own place, and Arrow sees the same types in it as in all the others or
in a rewritten file. A folder is kept only for dates, 32-bit integers and texts among which is a word. Names are made plain and end in
`.parquet`. The engine's dictionaries merge the two zeros, so a rewritten file with floats has none. Every new folder is
synced.

Another tester found that a second export to the same folder deleted what the first had written, and the first exited 0.
The folder is now locked. Rewritten files carry a hash of their path, so that a publish takes no two for copies.

That tester also found that compacted files, which are named by a hash, were read out of order, and that a kill during the
last renames left a readable part. Names now get their place before them where they would not sort in the table's order.
While the files move, an unreadable file lies among them. Renaming the whole folder would have been atomic, but would take
it from under a shell that is in it, and fails on a mount point.

The first comparison of types also told `string` from `large_string`, and so rewrote a folder that pyarrow and Polars had
both written. A table made from that export no longer knew the originals, and took them again. A third tester found that.

Rewriting everything would have been simpler, but would lose the usual layout and the writers' metadata. More files are
rewritten than before, those with floats can be larger, and each footer is read twice.

Tests: `tests/e2e/publish/test_export.py`, whose seeded test reads with pyarrow, Polars, DuckDB and Lacuna.
