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

The target is met on a link like the fleet's, and **missed on loopback**. Such a scan is about 72 fills, and each must commit
an eviction and punch its holes before it may fetch. That took 1.0 to 1.1 s of the larger scan on either link. At 1 Gbit/s it hides behind
the transfer, and on loopback there is nothing for it to hide behind.

The second attempt's own gain was not shown: the disk was shared, and its first run was the slower one. We kept it because
it takes the syncs out of the lock that every reading thread needs. It should be timed against 9fa791c on a quiet machine.
Larger fills, which would spare less of what is held, and freeing a whole fill's space behind the scan in the background, are untried.
