# Bugs of the clients that are still open

Independent testers (models) found these. Each has a test in `tests/e2e/python/test_open_clients.py` that is expected to fail.

| Bug | What was tried |
|---|---|
| A subquery in a branch of `CASE` that is not taken is run, and can fail | Nothing. The engine joins a subquery to all outer rows before it looks at the branch. The query fails, and no answer is wrong. |
| Roots and variances of `NUMERIC`s are floats | Decimals of 38 digits were tried by casting. With 20 places, as a quotient has, the square of one tick's log return keeps too few digits and is refused, and a variance of 10^18 does not fit. Both are ordinary, and right to 15 digits as floats. A fix needs a type of any precision in the engine. |
| `scan_polars` can't test a column that has an infinite time | [Letting it pass lost rows](infinite-time-in-python.md), and was undone. A step above the source does see only the wanted columns, so it could refuse just those. But Polars would still apply the test itself. |
| Polars 1.44.2 counts `concat([a, b]).head(3)` as 6 | Six forms of our source: bare, shared, cached, in a union, shared in a union, and under an opaque step. All count 6, as Polars' own frames do. Only `slice_pushdown=False` mends it, and `pl.concat` gives a frame whose `collect` is not ours. |
| On the port, `ntile` of a column reads it on each row, and PostgreSQL on the partition's first | Nothing. A window can't hold another, and refusing every column would refuse one that is the same on each row. |
| On the port, a CTE under `WITH RECURSIVE` that names a later one reads a table or an outer CTE of that name | Nothing. The parsed query does not say that the list was recursive, and in Lacuna's SQL that reading is right. |
| On the port, a type after a no-break space keeps Lacuna's meaning | Nothing. The port's reader of words takes that space for part of a name. |
| On the port, `ARRAY(SELECT ... ORDER BY x)` sorts by the table's `x` if the item is named so without an alias | [Only casts are mended](../sql/array-sorted-by-the-column.md). |
| In `tables`, a column of objects with a `numpy.float16` beside an integer is cut to integers | [Lists are mended](python-rare-values-changed.md), and such a column is not looked through. |
| A lone null in CSV looks like empty text | [A blank line made pandas drop rows](../hosts/csv-null-and-empty.md). |
| Python's `csv` takes the mark of a cut for a row | [A longer mark stops it](../hosts/csv-after-kill.md), but is used only after a kill, since programs may look for the present one. |
| pyarrow gives an export's date folders as text, and readers take its `hour=10` before its `hour=9` | [Moving those values into the files](../exports/export-folders-misread.md) mended both, and was undone. |
