# Excerpts of footers

## The problem

A file in the recommended layout has 120 columns and 64 row groups, and a sealed footer of 1.4 MB. To read four columns,
the daemon hashed and parsed all of it, kept it with 16 bytes of state for each of 7,680 chunks, and the worker did the
same again. Past about 100 files that outgrew both caches. A scan that is too large for one fill is also walked twice, so
each file was parsed up to four times a query. One symbol in 300 files took 3.1 processor seconds warm, and 0.024 in 100.

## The choice

An **excerpt** has the rows of each row group, and one part for each column that has been asked for: its name, type and
schema elements, its bounds, and a record of 66 bytes for each chunk, which is read in place. It is the same class as a
whole footer, so fills and peers' transfers did not change. The mirror cuts it from a footer that it has checked against
the file's id, and stores it in the transaction that holds the chunks, under an XXH3 that is seeded with that id. That is
the strength of every read of a chunk: SHA-256 admits bytes, and XXH3 finds damage to them. An excerpt that is absent or
damaged is cut again, so stores of earlier releases need no migration.

| Option | Why not |
|---|---|
| Larger caches | They only move the cliff |
| An index of offsets into the footer | A column's Thrift and hashes lie in 128 places, each a read, and nothing checks them short of the whole footer's hash |
| Mapping the footer | A file that someone cuts short would end the process with SIGBUS |
| A footer that loads a column when it is first touched | Every accessor could then fail, in 40 files |
| All columns, transposed, for every file | 36% more disk than the footers, for columns that are never read |
| A new table in the database | The schema's text is the format, so it would need a migration, which a full disk can't make. Rows of `maps` with negative keys need none. |
| A file beside each sparse file | A block, an inode and a sync more, and strays to clean up |

Four things had to change with it, or the cost would have stayed.

- A sparse file keeps a slot only for a chunk that has been used.
- The worker's cache of footers is gone. The daemon sends excerpts on each query, which is 17 KB a file for four columns.
- A held footer counts against a scan's limit by its excerpt, and a fetched one by its whole size. So a warm scan of 900
  files is one fill and one walk, while a cold one still stops to check its size before it has fetched them all.
- The search for files to unload walked every file in memory, once for each file looked up, whenever running fills kept
  the cache over its bound. It now waits for an eighth more growth.

## Figures

From `python -m bench.footers`, on a host with 1 GB and 4 threads. The machine had a load of 40 to 110 on 32 cores, so
these are processor seconds of the daemon and its workers, and runs differ by a fifth.

| Warm | c472ea5 | Now | Target |
|---|---|---|---|
| One symbol, 100 files | 1.34 | 0.03 | |
| One symbol, 300 files | 3.93 | 0.04 to 0.06 | 0.1 |
| One symbol, 900 files | Not run | 0.12, with 322 MB in the daemon | 0.3 |
| Nothing pruned, 1,000 files of 16 row groups and 120 columns | 5.55 | 0.33 | A tenth |
| The same, 8,000 files of 2 row groups, on a host with 320 MB | 8.7 to 9.0 | 1.2 to 1.3 | A tenth |
| The same, 30,000 files of 1 row group and 12 columns | 9.2 to 10.9 | 4.4 to 5.4 | |

Cold queries gained too, since the worker parses no footer: the first over the 1,000 files took 5.4 and not 13.4. The
excerpts and the four changes above went in together, so we have no figure for each alone.

## Explain

Explain fetches footers up to `fetch_limit`, within 2 and 32 MiB, and scales what it finds to the other files by their
sizes. Refusing would have been simpler, but explain is how a user learns what limit a query needs. The sample is the
first files in the table's order, with all that are held, so it is off if later files differ. With a limit of 1 MB over
300 files it fetched 1 MB. A pin now keeps excerpts in memory, so it passes with 600 MB where it was refused.

## What is missed

**Files with small footers gain less than ten times.** About 160 microseconds a file remain, whatever its footer, which
would be 6 s for 37,500. That was the same for 8,000 files as for 30,000; we did not run more. The profile is flat: 11%
opens the file, 6% reads, 10% decodes, 11% starts the fill, and about 18% is the walk that sizes a scan before it runs.
Three attempts went at it. The search for files to unload is above. Saving a use now updates the file's row in place,
where deleting and inserting it was part of the 18% spent on saves. The worker's open files no longer share one lock,
under which they were closed, and which was part of 17% spent on opening. The last two together did not show above the
noise: 4.4 to 5.2 s before, and 4.8 to 5.3 after. The next step would be to leave out the sizing walk when all is held.

**Cost follows the columns that a host has read of a file, and not only this query's.** A file has one excerpt and one
row of presence. Once all 120 columns are held, loading it takes all 7,680 records and slots. Rows of presence by column
would mend that, with a migration.

[Footers by column](footers-by-column.md) took excerpts onto the wire, and has the figures for 37,500 files.
