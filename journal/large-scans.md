# Scans larger than the budget

## The problem

An aggregate over 354 MB was refused with a budget of 200 MB. It should run, within 1.2 times its time with an ample budget,
and without flushing what the host holds for its everyday queries.

## The design

A query first tries its one fill, as before. Only a refusal as `over_budget` begins a series, so no query that was answered
before behaves differently, and one that fits still leaves all its chunks held.

We considered hiding the series behind the `Fill` interface, as a window that slides with the reads. But a worker reads
chunks without asking, and `Finish` must come before the first row, so the engine has to know. Its scans already had waves,
for footers that don't fit in memory.

A series' fills count no use. What they fetch is thus the coldest thing in the mirror, and the next fill evicts exactly that.
No new eviction rule was needed. In the test, a table that takes a third of the budget and was read once is still whole after
a scan of five budgets.

Each reading thread keeps its row group's fill on the disk, so a small budget also means few threads.

That test then failed on a busy machine, and looking for the cause found two faults.

The cause of that failure was that an evicted chunk keeps its heat. A series that fetched such a chunk again ranked it above
what other queries had used since. A series now forgets the earlier uses of what it fetches. On two starved cores the test
failed 31 times in 64 before that, and never after.

The other fault was our first guess at the cause. We had assumed that threads keep together, with about four fills on the disk.
A thread that lags keeps its fill while the others start more, and the only chunks left to evict are
those of other queries. With eight threads and a slow expression in every fourth row group, that happened every time. A series
now keeps at most five fills on the disk, and waits for the thread that lags. That thread may itself be waiting for the others,
as when rows must leave in order, so after one vain wait of 2 s the scan stops waiting.

## Speed

`python -m bench.large_scan` scans five budgets from cold, in turn with a host whose budget is ample. All figures are seconds,
from a shared machine at loads of 60 to 95, and are medians of two or three runs but for the last line, which is one.

| Attempt | Scan | Ample | A fifth | Ratio |
|---|---|---|---|---|
| The thread that needs the next fill starts it, while the others wait | 228 MB, loopback | 0.53 | 1.20 | 2.3 |
| Fills are started and finished while other threads read | The same | 0.63 | 2.11 | 3.4 |
| The same, with the mirror in memory | The same | 0.45 | 0.96 | 2.1 |
| The same, on disk | 905 MB, loopback | 1.31 | 2.24 | 1.7 |
| The same | 905 MB, 1 Gbit/s | 7.35 | 7.45 | **1.01** |

The second attempt's own gain was not shown: the disk was shared, and its first run was the slower one. We kept it because
it takes the syncs out of the lock that every reading thread needs.

Each fill had to commit an eviction and punch its holes before it could fetch, which took a third of the scan or more. The next
attempts scanned 949 MB as 96 fills (`--files 8 --columns 32`). Each line compares builds in turn, as medians of seven runs.

| Attempt | Load | Ample | Before | After | Kept |
|---|---|---|---|---|---|
| Evict for the next four fills in the background, taking only chunks that no query has used | 32 | 0.39 | 1.22, with 0.40 waiting for room | 1.13, with 0.10 | Yes |
| Four fills ahead in place of two | 32 | 0.39 | 1.13 | 1.08 | No |
| Start fills until two are ahead | 48 | 0.45 | 1.14 | 1.02 | Yes |
| A connection for each 4 MiB of a fill, in place of each 16 | 48 | 0.45 | 1.02 | 0.81 | No |
| Those that were kept, with the limit of five fills | 113 | 1.14 | 2.99 | 1.71 | |

More fills ahead did nothing, which showed that there were none: a thread that found another starting a fill skipped its own,
so the lead was used up and never made good. More connections do help. But every small fill of every host would then open
more of them to the origins, to gain only on links of over 5 Gbit/s.

## Outcome

| Link | 949 MB | 3.2 GB | Runs |
|---|---|---|---|
| 1 Gbit/s, as in the fleet | **1.01** | | Three, at a load of 113 |
| 10 Gbit/s | 1.85 | 1.34 | One, on a quiet machine |
| Loopback | 2.6 | 1.9 | Five and three, on a quiet machine |

The target is met on a link like the fleet's, and **missed at 10 Gbit/s and above**. What is left is the size of a fill. An ample
budget fetches over eight connections. A fill of 10 or 34 MB gets one or two, and must be synced before its room is free, so a
series runs at 0.65 to 1.0 GB/s whatever the link. Larger fills would spare less of what is held. A budget of 3 GB or more has
fills of up to 256 MB and eight connections, but we did not measure a scan that large.

## Details as of 0.2.0

A scan of very many files goes in steps, but is refused at once if a sample puts it at four times the fetch limit.
Fetching a damaged chunk again counts towards that limit. Queries wait for room oldest first, and one that loses its
room fetches its chunks again when it needs them.
