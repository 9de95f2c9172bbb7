# One host's speed: the gaps, and what was tried

`python -m bench.query` found each gap below. "Quiet" figures are from a 32-core machine with nothing else on it. The
others are from a shared one, at load averages of 50 to 500, with the variants run in turn. Today's figures are in
[performance](../docs/performance.md).

## Cold queries (missed on loopback)

The worst gap: on loopback, Lacuna took nearly twice the time of nginx's slice cache. `perf` put 31% of all samples on
the one thread that decrypted, hashed and wrote every byte. No other thread had over 11%.

| Attempt, 500 MB | Result |
|---|---|
| Several connections, each on its own thread | Shared: 1.78 s with one, 1.20 with four, 1.04 with eight. Quiet, with six: 1204 ms to 351, and 1748 to 944 at 20 ms. Kept. |
| No rendezvous (`peers = false`), 32 threads | Quiet: 459 ms to 355, and 987 to 614 at 20 ms. Not made the default, since the herd matters more. |
| Fewer steps for a host that is alone | A little metadata in one lease, and leases that overlap. Quiet, 32 threads: 987 ms to 879 at 20 ms, and no clear change on loopback. Kept. |

Six connections are used only when no peer shares the link, and for at least 16 MiB each. Pieces are dealt out in blocks
of 32, so that the scan still gets them roughly in order.

On loopback the disk alone nearly rules the target out. `dd` with a sync needs 260 to 320 ms for these bytes, and twice nginx's speed would
be 240 to 320 ms. nginx does not sync, and we must. We guessed that the sync began too late, but write-back already starts
with each chunk. To take the disk away we ran it all on tmpfs, and were slower still (715 ms, against 615 for nginx).
We did not find out why, so the disk is a floor but is not shown to be the only limit.

At 20 ms, httpfs gains from threads, as each waits for its own request, while we are bound by a chain of round trips. Of
1.07 s (shared), 0.11 went to the connection and the head, 0.34 to pages and footers and 0.62 to the fill. Without peers
the last two were 0.14 and 0.35: each level of the tree is announced, and leases grow in three steps.

The kernel had no netem, and the tests' proxy is Python, so `bench_delay` adds the delay.

## One row group (p50 missed)

Quiet, four columns of 65,536 rows take 7.5 ms and two take 5.6. DuckDB alone on the one right file takes 8.2 and 6.4.
In a typical query 3.8 ms is reading and decoding, 0.6 the freshness check, 1.3 planning and encoding, and about 1 HTTP
and the Python client. zstd is 28% of the host's samples. With a row group of 4 rows the whole query takes 3.3 to 4.8 ms
(shared).

| Attempt | Result |
|---|---|
| Decode each column on its own thread | Quiet: 7.5 to 6.9 ms for four columns, 5.6 to 5.8 for two. Shared: 25 to 40% more CPU. Reverted. |
| XXH3 compiled for AVX2 | 16.6 to 37.8 GB/s alone. But the hash is 1.7% of this query and 2.9% of a large one, so it would save about 1%. Not taken. |
| One engine thread, to avoid handing tasks over | Shared: 7.2 to 4.5 and 8.3 to 5.0 ms under heavy load; 6.0 to 5.4 and 5.2 to 4.7 under less. Large queries need the threads. |
| The calling thread spins for 5 ms, to take its own tasks first | Shared: 5.6 and 5.6 ms, against 6.0 and 5.2. No gain. |

The third is the lead to follow: a small query should never wake another thread, and DuckDB's scheduler has no way to ask
for that.

## Two million chunks

A restart took 3.2 s to answer, and 6.3 at worst. The background pass that indexes hashes took the database's lock again
as soon as it had let go, so the query waited behind the backlog. The pass now rests for as long as its last transaction
took: 0.2 to 0.3 s.

Fetching those chunks took 107 s, against 4 s for a tenth of them. Tiny chunks are often equal by chance, and each equal
one made carry-over compare two whole row groups. It now tries the four largest. SQLite was also parsing the lookup again
for every hash, as builds with STAT4 do unless told not to. Together: 40 to 62 s, against 7 for a tenth (all shared).

## Memory

Four scans at a time over all 37,500 files took a host with a limit of 512 MB to 1,346 MB. Each scan could keep an eighth
of the limit in footers, and footers are freed by other threads than those that made them. Scans now get a 32nd each, and
the host calls `malloc_trim` once it is past half of its limit. We made both changes at once, so their shares are unknown.
The peak is now 385 MB.

Spilling 1.3 GB under a limit of 256 MB:

| Peak MB | Sort | Window | ASOF join |
|---|---|---|---|
| At first | 363 | 477 | 532 |
| Fewer engine threads, a margin for DuckDB's allocator, and earlier flushes of it | 253 | 283 | out of spill space |
| With `malloc_trim` too, and more spill space | 258 | 292 | 293 |

With 512 MB and twice the rows' width, the sort and the window fit, and the ASOF join is still 10% over.

The program's own code is 65 MB, and one sorting thread needs about 128 MB. The price of the second line is that
a host with 512 MB has one engine thread: it streams a large result at 0.41 to 0.47 GB/s.

We did not add a watchdog that cancels queries at the limit. It could not tell which query to blame, and would turn
these answers into refusals.

## Still open

A scan whose footers exceed its share reads them all to check its size, and again to run. A sweep over every file with a
full 2 GB budget had fetched 11 GB of metadata three quarters of the way through, about three times what those footers
weigh on the wire. We suspect that a new footer is evicted between its uses. The smaller share may have made this worse:
the sweep took 342 s before it and 812 s after, though under a far higher load.
