# Marks, upserts and deletions by key

## Problem

Deleting 60 scattered trades wrote 303 of a table's 318 MB again, and a host fetched 94% of its query's bytes again. So one
vendor's list of busted trades started a herd over all of history. Nor could a row be corrected without its file.

## Where marks lie

| Option | For | Against |
|---|---|---|
| A blob for each file, as Delta's deletion vectors are | Any size | A new kind of blob for placement, repair, sweeps, backups, previews, mirrors, eviction and pins. One more round trip before a cold scan, and one more hole. |
| A blob of deleted keys, as Iceberg's equality deletes are | The writer reads nothing | Every query on every host fetches the key columns and joins, and no count can be taken from the tree |
| **In the file's entry, in its page** | Whatever has the entry has its marks, under the same hash. Origins, backups and mirrors needed no change. | They must be small, since an edit writes a page of 16 entries again |

Only the third was built. Marks take at most 64 KiB a file, and past that the file is erased from. At 20,000 scattered
rows nearly every row group has lost some, so little is left to save.

They are runs with `varint` gaps, and not a Roaring bitmap. A row costs up to 3 bytes where marks are within a million rows of each
other, and a span of any length about 6. There is one encoding, and no new library.

**Forgetting marks must not compile.** An entry's `rows` became `stored_rows` and `live_rows()`, so each of some 30 uses had to
choose. Summaries count live rows. A scan that ignored marks would then find more rows in a footer than the tree
promised, and the check for that was there already: until the scan knew of marks, it refused as `bad_tree`. Types did not catch
everything. A file that is made from others' footers starts with no marks, so compaction, splitting and export each had to be found by reading, and
`test_correction_sequences.py` guards them.

## What it gains

`python -m bench.corrections`: 25 million trades in 24 files of 8 row groups, 359 MB stored, and 60 rows deleted. The scans read 213 MB.

| | Origins store | A host fetches again |
|---|---|---|
| Erasing | 317 MB more | 55 MB |
| Marking | 0.13 MB more, which is the three pages with their value sets | 0 |

With 8 million rows in the table, an upsert of 60 rows took 0.26 processor seconds, of 100,000 by three keys 1.4, and of 2 million
7.9. The last overflowed the marks, so it includes writing the table again.

## Releases that don't know marks

A root takes format 3 only while some file has marks. So 0.3.0 refuses just those versions, and reads the table again after `erase`.
We tried its hosts, `publish`, `commit`, `compact`, `rollback`, `export`, `backup` and `restore`, and all refuse. We had guessed
that they would say `unknown_format`. Only the last two do: the others take a root that they can't parse for a damaged copy.

We first named the operations `upsert` and `erase`. But 0.3.0's `--based-on` looks for the word `delete` in the log. After an upsert and an
erasure it could read both ends, would see no deletion between, and would bring the old rows back. So an upsert is a `delete` with
files, and an erasure is a `compact`.

## Rules that we chose

**A part that loses its last row is erased.** Its name is free then, and the same file may come again. If the merged file still
listed the dead part, a later merge would list that name and id twice, and `--remove` could cut out the wrong one.

**A replacement fails if its file has lost rows since it was seen**, with or without `--based-on`. Marks can't be carried to a
file that someone else wrote. Rows are counted for the very part, so a deletion elsewhere in a merged file does not stop it. A plain removal
goes through, since it gives the same rows in either order.

**An upsert does not go by bytes.** A correction from x to y and back to x has the bytes of the first file, and leaving it
out, as an append would, keeps the wrong row. An upsert can double nothing, so only a file's own name or path counts as a record.
`rules/upserts.h` has the rule.

**A key that the table has twice is refused.** Otherwise `--upsert-by symbol`, with the time forgotten, would replace a symbol's whole
history with one row. A file that lacks a column is refused for the like reason: its author may expect the old values to stay.

**Keys are a hash set of the engine's sort keys**, and not a generated `IN` list. Users' text then never becomes SQL, and the
engine need not bind millions of constants for each file. Each column's first 100,000 values prune files and row groups, and a range
stands for the rest. SQL's casts round, so `1.5` would have deleted row 2. Each cast is checked. Our first upsert trusted any file
that the table would store, and a `DOUBLE` of 2^60 + 1 replaced the row 2^60.

## A corrected row's place among ties

Upserted rows first went last, so correcting the earlier of two tied quotes made it win an ASOF join. We thought that keeping its place
would change what a file is for names, compaction and export. [It did not have to](corrected-rows-in-place.md).
