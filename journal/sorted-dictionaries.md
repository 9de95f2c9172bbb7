# Whole dictionaries for text with many values

## The problem

pyarrow gives up on a dictionary at 1 MB. A row group of 160,000 option trades names 60,000 contracts of 21 letters, so nearly half
of it is plain text, which a host decodes, checks and hashes row by row. `publish` did not mend that. It estimates a form from the
first 4,096 values, of which most are new, so a dictionary looked useless.

## Options

For one such chunk, which the writer stored in 1,182 KB. The codes take 320 KB more in each case.

| Dictionary | KB | Milliseconds to decompress, in pyarrow |
|---|--:|--:|
| In order of appearance, Snappy | 722 | 3.6 |
| In order of appearance, zstd | 469 | 3.6 |
| **Sorted, Snappy** | 484 | 2.3 |
| Sorted, zstd | 313 | 3.4 |
| Sorted, LZ4 | 520 | 0.8 |

zstd was built first, and was 13% of each contract query: sorted names are all short matches, which cost it 65 ns an entry. Snappy
takes under half of that in the engine. LZ4 would be best, but it was not checked that every Spark that the manual names can read
it. zstd remains for chunks that Snappy would make larger than the writer's.

The rule of [seconds](encodings-by-seconds.md) counts only fetching and decompressing, and most of this gain is in what comes after.
So such a chunk is taken if it drops an eighth of the text and is no worse by that rule. A column of ids is given up after its first
4,096 values, which repeat too seldom.

## Gain and cost

The chunk takes 805 KB. The five queries that group by contract or count contracts take about half to three quarters of the time that
they take on the writer's encoding ([figures](shared-groups.md)). Publishing 4 million such rows took 5.9 processor seconds, against
2.3 with `--keep-encoding` and 2.2 in 0.5.0, on a busy machine.
