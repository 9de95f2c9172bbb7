# Segments: many small files in one

With 100 feeds on a live table, a host got 100 files of about 5 KB a second. Each had a sparse file of its own, so each cost an inode and
a sync. A count of one host's syncs by file showed that 97 of its 108 a second were those.

## The design

A file of up to 1 MiB gets a *window* in its table's newest *segment*: a range of whole blocks that holds exactly what its sparse file would.
Everything above the bytes is as before. The file has its row, map, heat and excerpt, and one `SparseFile` runs both kinds through `FileBytes`.
[The format](../docs/node-formats.md#a-host) has the layout.

| Option | Syncs for a fill | Why, or why not |
|---|---|---|
| A file each | One a file, the folder and the database | Before |
| **A window each, and the row stays** | The segment and the database | Eviction, pins, erasure and `verify` need no second implementation |
| A log of frames with no rows, indexed again by hashing at a start | One | It saves 4 of 18 syncs a second. But a log can free only whole segments, so one pinned or popular chunk needs copying out, and so does every erasure. It needs a second index, for lookups by hash and for heat. Not built. |
| Small files' chunks as blobs in the database | One | Each byte is written twice, workers could not read chunks themselves, and pins must outlast the database. Not built. |
| Windows at fixed strides, found from the file's key | Two | No record of places, but each file's blocks lie far from the next one's. Not built. |

Windows are whole blocks so that freeing one never touches a neighbour, and a failed write-back never dirties one. A 5 KB file takes 8 KB, as it did.
No window is ever used again, so a segment needs no compaction: its holes are free space, and it goes with its last bytes.

The first 64 small files of a table since the start keep files of their own. A segment gains nothing for so few, and a mirror that has had
none stays readable by the release before.

## Figures

Counted with `fsync` and `fdatasync` intercepted, with 100 feeds of 200 rows a second, three origins and a subscription to totals, on a busy machine. In the second
row the host also answers more often, which has another cause.

| A host's syncs a second | Chunks | Their folder | Database | Floor | Others | All | Answers |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 96.6 | 2.3 | 4.0 | 4.5 | 0.5 | 108 | 2.4 |
| With segments | 4.0 | 0 | 5.5 | 8.0 | 0.5 | 18 | 4.0 |

New files fell from 100 a second to one in 80 seconds. What is left follows the answers and not the feeds: each new version that is answered costs the segment, the
database and the floor's two copies.

`python -m bench.small_files` has 3,000 files on ext4. These are processor seconds, with the wait in brackets, from two alternating runs on a busy machine.

| | A file each | With segments |
|---|---|---|
| A cold query | 1.56, 1.66 (1.19, 1.03) | 0.93, 0.88 (0.83, 0.68) |
| A warm one | 0.16, 0.16 | 0.15, 0.15 |
| The first after a restart | 0.17, 0.16 | 0.19, 0.19 |
| Evicting all | 0.45, 0.52 (0.30, 0.29) | 0.16, 0.15 (0.23, 0.20) |

The first query after a restart loads the files, which the `status` before it no longer does. btrfs gets no segments, since neighbouring windows would share an extent, which it frees only whole.

## What went wrong on the way

- **A failed sync is reported once.** Linux tells one caller, and marks every window's pages clean. So a segment counts its failures, and each window
  remembers the count from before its oldest unsynced write. My first version passed the disk's old error on to those windows. The power-cut simulator then saw an
  eviction fail on a sound disk, in 2 of 60 seeds. Now they report a lost write, which is written or fetched again, and a fill drops such writes before it begins.
- **Eviction got slower.** Removing 3,000 files runs on many threads, but punches of one file take turns, and took 1.0 s in place of 0.4. Now neighbouring windows are
  freed by one punch.
- **A wrong window would damage another file,** which a wrong bit in a map never could. So a window's record has a checksum that is tied to its file's id, and a window from the
  pins' copy counts only if it still ends in that file's footer or mark.
- **Counting a segment's blocks can't tell when it is empty.** Some file systems count new blocks late, and the segment would be removed with data in it. The database is asked instead.
- **A crash leaves bytes inside windows too,** when a fill was adding columns. A start looks for those only if the segment has more blocks than its rows and its extents explain, since
  that means loading each file. So a few such blocks can stay until their file is evicted. Bytes between windows are always freed.

`power_cuts --only segments` runs the mirror's workload with segments.
