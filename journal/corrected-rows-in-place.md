# Open: keeping a corrected row in its place

## Problem

An upserted row goes last. So correcting the earlier of two quotes with one time makes an ASOF join take it, and not the
later one. `test_a_correction_does_not_change_which_tied_quote_is_taken` in tests/e2e/publish/test_open_corrections.py is
expected to fail.

## What we built, and took out again

An upsert listed each file that it cut several times, with marks that left each entry one slice of the rows. A slice of the
correction went in the place of each old row. A tree allows a name only once, so later slices got new names. That took 35
lines and no new format.

**Reading worked.** The join took the right quote, `changes_since` gave one deletion and one insertion, and hosts needed no
change. After 1,000 scattered corrections of a million rows, a sum fetched the same 11 chunks and 13,966 bytes as without
slices.

**Everything that goes by a file's name broke,** in silence:

| | Wanted | With slices |
|---|---|---|
| `--remove a.parquet` | Takes its 3 rows | Took 1 |
| `rows_since` | The corrected row | Also the 2 rows after it, or 3 in a merged file |
| `_file` | The published name | The slice's name, even for a merged file's parts |
| Entries after those 1,000 corrections | 2 | 2,000 |

Those are worse than the bug. New names can't be mended by a note, since the name index gives a merged part one holder,
and a part now lay in several.

## What we only reasoned about

- **Writing the row into the old file** stores that file again for each upsert, which is what [marks](marks.md) are there to
  avoid. Rows would also change in place, and `rows_since` and the checks of a change's basis count on their never doing so.
- **Merging the correction with the old file** keeps both names, but a correction that spans several files would have several
  holders.
- **Moving the later tied rows along** gives them the correction's `_file`, and must guess which column is the time.
- **Refusing where a later row has the same time** would stop most upserts of ticks, since other symbols tie too.

## What is left to try

Slices under one name, in a new format of the tree. `FindFiles` would join a name's slices, and `TreeEdit` remove, mark and
erase them together. A compaction would write a file's slices and their corrections into one mixed file, which also bounds
their number. Export, live merges and mending would have to go by slices, and earlier releases refuse such a version.
