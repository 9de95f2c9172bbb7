# Encodings by the seconds that they cost

## Problem

[The first rule](re-encoding.md) re-encoded a chunk only to save a quarter of its bytes. At 10 Gbit/s a fifth of a cold host's
processor time then went to zstd, on columns of noisy doubles where it saves 4 or 5% of the bytes. It codes every byte of such a page,
though only the exponent's byte has anything to give. A warm query pays that again each time.

All figures are processor times from a shared 32-core machine, at a load of 40 to 60.

## Options for noisy floats

Stored bytes over plain ones, and zstd's seconds for a GB of values. The split pages have 8,192 values.

| Values | Plain under zstd | `BYTE_STREAM_SPLIT` under zstd | The same, a frame for each stream |
|---|---|---|---|
| Normal doubles | 0.958, 0.76 | 0.929, 0.48 | 0.885, 0.64 |
| Uniform doubles | 0.939, 0.75 | 0.879, 0.18 | 0.843, 0.42 |
| A random walk | 0.881, 0.77 | 0.723, 0.26 | 0.688, 0.36 |
| Normal floats | 0.924, 0.70 | 0.923, 1.13 | 0.850, 0.85 |
| Prices in cents | 0.409, 0.95 | 0.702, 1.07 | 0.601, 0.76 |

**No codec at all** was the obvious step, and we did not take it. It adds 4 to 6% to the bytes, so a herd that its link limits would
be that much slower, at any link speed.

**Chosen: a frame for each stream, and only streams that lose a third are compressed.** The others are stored blocks, which zstd copies. For normal
doubles that leaves one stream of eight to decode. The chunk is both smaller and quicker, so no link loses. It is plain Parquet, and hosts of 0.3.0 read it, for
FLOAT too. Prices in cents repeat, and get a dictionary as before.

The first build of this gained nothing on a cold query. The profile showed two costs that the table above hides.

| One host, 800 chunks: times and seven columns of normal doubles | MB fetched | A warm query, s | Why |
|---|---|---|---|
| As the writer stored them | 444 | 0.75 to 0.78 | |
| Split | 420 | 0.52 | Of a cold query, joining the streams was 6.9% and zstd's matches 6.8% |
| With both changes below | 417 | 0.38 | They are 1.5%, and 1.4% for Huffman codes |

- DuckDB joined the streams with a store for each byte. `parquet-split-speed.patch` turns the loops round, so that the compiler
  vectorizes them: 0.21 s a GB became 0.03, timed alone.
- Among the few symbols of an exponent, zstd finds short matches by chance. They are slower to decode than Huffman codes, and
  larger. A stream is now coded without matches unless they save a ninth.

In the cold query, the worker's samples fell from 5,142 to 2,717, or 1.1 s for each GB of the user's.

## The rule

`mend/costs.h` prices a stored byte at 3 ns: 0.8 on a link of 10 Gbit/s, and about 2.2 to receive, check, write and read it. A byte
that comes out of zstd costs 1 ns. Snappy's 0.5 and gzip's 3 are estimates. A new form must have no more bytes, and save a fifth of the chunk's
cost and 6 ns a value, which is the old rule's two bytes. The prices are constants, since prices that went by the machine would give equal data
different chunks.

| Files of 50 to 180 MB | Stored over the user's, 0.3.0 and now | A warm scan of all columns, ms | Publishing, s a GB |
|---|---|---|---|
| pyarrow's ticks | 0.433, 0.433 | 112, 106 | 21.5, 11.7 |
| DuckDB's ticks | 0.555, 0.555 | 114, 109 | 11.5, 12.8 |
| Polars' ticks | 1, 0.893 | 282, 232 | 18.8, 22.1 |
| `lacuna generate` | 0.996, 0.959 | 509, 420 | 6.0, 12.2 |
| The same with only times and signals varying | 1, 0.943 | 709, 542 | 8.4, 18.6 |

Each cell is one run. **The publisher pays twice as much for files of noisy doubles**: about 10 s a GB more, which some ten scans on any hosts win back. Where a
few cores feed a fast link, the commit comes later, and `--keep-encoding` is the remedy. A third of the publisher's profile was
at first the kernel clearing huge pages for Arrow's allocator, on each of 32 threads. With the system's allocator, the last column's new figures fell
from 16.0, 11.6, 29.9, 13.8 and 17.5.

Doubles under snappy without a dictionary, as DuckDB writes them, stay as they are: snappy only copies them, and a tenth of their bytes is
under the threshold. Most FLOAT chunks stay too, having half the bytes to save on. Files that Lacuna sorts keep the sort's own encodings, so their
noisy doubles are still plain under zstd.

## What a change of rule must not break

| | |
|---|---|
| The same data goes in once | A file goes by the id that it had as the user wrote it, which no rule touches. We published, synced and exported four writers' files with 0.3.0, and gave the new program the folder, a renamed copy, both releases' exports, a staged list and `sync --take-over`. No row was added. |
| Nothing stored is written again | That trial found that `--stage` uploaded the whole lake again. It had relied on re-encoding giving the very file that the origins hold. The publisher now takes the re-encoding that the table has under the name, which also spares it the work. |
| Spark reads exports | Its vectorized reader lacks `BYTE_STREAM_SPLIT`, which is why the first rule left it out. An export now writes such chunks plain under zstd, and names the same source. |
| A lost file can be made again from its original | Not if 0.3.0 re-encoded it and the rule now chooses otherwise. The original must then replace it, with `--remove`. |
