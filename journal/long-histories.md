# Long histories

**Problem.** One symbol over 32,000 files was reported at 163 processor seconds cold and 10 warm, and grew faster than the files.
The goals were linear growth, a fifth of the time, and memory that does not grow. `bench.history` has files of 16 row groups with tiny
chunks, so that only the cost of a file shows. All figures are from a machine with a load of 70 to 100 on 32 cores, and an ext4 without
a journal. Repeats differ by up to a half. 32,000 files of 120 columns did not fit on its disk, so the long runs have 8 columns. That
changes only the origin's work.

## Where it went

We guessed at a quadratic step in the walk of the tree. There was none. The growth was a change of regime: once a scan's excerpts outgrow
their share of memory, it walked the table twice, and the mirror loaded and unloaded each file twice.

| Microseconds a file | Before | Floor, estimated |
|---|---|---|
| The origin reads, hashes twice, parses twice and takes apart a footer of 120 columns | 2,700 | 50, to read and check 12 KB |
| The host makes a file and writes three pieces | 190 | 85, in a micro-benchmark |
| It syncs the file: for its mark, for its chunks, and again for a proven column | 130 to 400 | 80 for one |
| Rows and excerpts in the database | 100 | |
| Warm, with all in memory; beyond that | 55; 290 | 20, to open, read and decode three chunks |

So a fifth cold is mostly the origin's to give, and a fifth of the warm time in memory lies below the floor.

## The origin

| Option | Verdict |
|---|---|
| A faster parser | The outline needs every column's hash, so all of the footer is still read and hashed: 450 microseconds at least |
| A larger cache | 150 KB a file. History is read in order, so an LRU that is too small gets no hit. |
| Parts inside the sealed file | It would change every id |
| **Parts in a file beside the blob** | Chosen. A proof reads an index and its own columns. |

The file is written when the blob arrives, since the footer is parsed then anyway, or else by the first proof. That costs an upload about
1.5 ms and 170 KB for 1,920 chunks. It is never synced, and is checked on each read. A file of one row group gets none, or a live table
would make two files for each. The first query of files that were stored without it still pays the old price.

Each blob and each opening of a file was also a hand-over to a thread that may block, and back. One hand-over now goes on for 2 ms or 16
open files. Each call of zstd made a context, which showed as 20 microseconds at each end. A thread now keeps a small one.

## The host's syncs

For 1,000 new files with three small writes each, twice:

| Way | Processor s | Wait, s |
|---|---|---|
| No sync | 0.08, 0.09 | 0.09 |
| `fdatasync` each | 0.24, 0.24 | 1.4, 0.5 |
| **Start the write-back of all, then `fdatasync` each** | 0.19, 0.16 | 0.8, 0.4 |
| One `syncfs` | 0.12, 0.09 | 5.2, 0.5 |

`syncfs` waits for every other program's dirty pages. A redo log in the presence database would make a fill one sync. But each file must
still be synced before its entry goes, so by arithmetic it saves at most 60 of 700 microseconds, for a second way to be durable. Packing small
chunks into shared files would save the inode too, about 200 in all, and gives up one sparse file for each source file. We built neither.

What we removed is the syncs after the first. A file with a mark was made when its excerpt came, and the janitor synced it before its
chunks did. Now the row stands alone, and the first chunk makes the file. A file that a query rules out takes no block. A proven column
of under 2 KiB a row group comes with the first fill. Larger ones still come later, and that had the one quadratic step: the backlog was
written again after each 64 files. It is now written when it has halved. The query also kept each such file's excerpt until its answer.

## One walk

A scan that is too long for one fill first walked everything to learn its size, so as to refuse before it fetched. It now stops once four
times its estimate would pass every limit with none of the rest held. Each fill is still checked. With that and less frequent trimming of
the heap, which had been 18% of the daemon's time, 32,000 files went from 8.6 s warm to 4.8. A row group is no longer judged by a filter
that its file has proven.

## Figures

Processor seconds with `memory_limit = 1G`. Cold counts what is fetched after the answer. "Before" is a host of 0.3.0 with an origin of
8caf80e1. The first row has three alternating runs, and the others one.

| Files, columns | Cold host: before | now | Cold origin: before | now | Warm: before | now | MiB: before | now |
|---|---|---|---|---|---|---|---|---|
| 2,000, 120 | 1.6 to 2.8 | 1.5 to 1.7 | 5.2 to 5.5 | 0.35 to 0.38 | 0.12 | 0.11 | 189 | 211 |
| 2,000, 8 | 2.9 | 1.3 | 0.9 | 0.2 | 0.13 | 0.12 | 186 | 191 |
| 8,000, 8 | 10.6 | 5.6 | 3.0 | 0.8 | 1.3 | 1.1 | 337 | 364 |
| 32,000, 8 | 52 | 25 | 14 | 3.5 | 9.3 | 4.8 | 556 | 426 |

Those runs had reuse on, which may have spared the new host its scan at 2,000 files. The benchmark now turns it off.

## Missed

- Cold is linear, and a quarter for 120 columns. For 8 it is two fifths. What is left on the host is flat: nothing takes over a sixth.
- Warm is linear beyond the cache, and half. Within the cache it is no faster: about 60 microseconds a file.
- Memory levels off only at the caches' shares of the limit. With 64 GB, 32,000 files still take 1 GB. Smaller caches would flatten that,
  and more than double the warm time. The cure for both is an excerpt of some row groups, since this query uses 1 or 2 of 16.

## Too many files

A follower of a live table gets two million tiny files a day, and nothing evicted them before the budget was full. A folder of ext4 takes
about eight million such names. The mirror now evicts past four million files.
