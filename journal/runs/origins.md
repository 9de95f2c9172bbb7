# Runs of origins

These runs were made during development, so the code has changed since. [Performance](../../docs/performance.md) has the current
figures.

```sh
make bench-origin    # needs nginx on PATH; ARGS="--parts overload" runs one part
```

Figures are the median and range of three runs, on an otherwise idle virtual machine with 32 AMD
EPYC cores, over loopback and from the page cache. Serving and overload use a lone origin confined
to one core, and 200 host certificates.

## Bytes served for each CPU second

nginx 1.31 serves the same stored files, with the same certificate, mutual TLS 1.3 and AES-128-GCM.
This machine's kernel has no TLS offload, which nginx could use.

| GB a CPU second | 556 KB ranges | 50 KB ranges |
|---|---|---|
| nginx, default buffers | 0.70 (0.70 to 0.71) | 0.41 (0.38 to 0.45) |
| nginx, 64 KiB buffers | 0.76 (0.70 to 0.87) | 0.47 (0.43 to 0.52) |
| Origin, one range a request | 1.04 (0.75 to 1.06) | 0.44 (0.42 to 0.54) |
| Origin, 16 ranges a request (hosts batch) | 1.02 (1.02 to 1.05) | 0.88 (0.55 to 0.95) |

## Overload

Requests for 16 ranges of 556 KB arrive at random, whatever became of earlier ones. Real hosts back
off after a 503, and these don't. No request ended in anything but its bytes or a 503.

A virtual core's speed drifts by a third within seconds. So a twin origin shares the core, and gives the peak at the same
moment: it has 16 clients asking back to back. Each of the two serves about 0.9 GB/s.

| Load | % of the twin's bytes | Head check p99, ms | With a new connection, longest, ms |
|---|---|---|---|
| The same as the twin's | 100 (97 to 106) | 32 (31 to 33) | 63 (52 to 64) |
| 5 x capacity, seconds 1 to 6 | **83 (81 to 85)** | 34 (34 to 40) | 71 (69 to 89) |
| 5 x capacity, seconds 10 to 15 | **90 (84 to 91)** | 37 (34 to 38) | 68 (59 to 71) |

**The aim of 90% in every run is missed.** The rest goes on handshakes and refusals.

Alone on its core, the origin served 1.83 GB/s with a head check p99 of 16 ms, and 1.71 GB/s with 4,000 idle connections.
Its peak memory was 194 MB (one run each).

## Publishing

909 MB in 8 files goes to a lone origin on one TLS thread at 511 MB/s (469 to 536), and in three
copies to five origins at 518 MB/s (500 to 554). All share one disk.

## Going round a bad origin

A host that has just started asks for one column of the latest version, from five origins. Four of
them are made faulty in turn, and this is the longest of the four waits.

| One origin is | ms |
|---|---|
| Healthy | 82 (75 to 85) |
| Killed | 68 (68 to 73) |
| Paused | 268 (243 to 281) |

| A host sees | It does |
|---|---|
| A refused or broken connection, or a bad reply | Asks the next copy at once |
| Silence for 200 ms (up to 600 ms while all origins are slow to answer; 1.2 s for a read that shares the link with peers) | Asks the next copy too, and keeps whichever answers first |
| Under a quarter of the expected rate (not checked while peers share the link) | Fetches a few chunks from another copy, and moves there if that is three times faster |
| 503 | Asks another copy, and comes back after one to two times `Retry-After`. It refuses the query after 60 s without progress. |

An origin that failed or was overtaken is asked last for about 5 s, doubling to 80 s while it keeps
failing. A publisher pings an origin that goes quiet during an upload or a commit, and leaves it
after about 2 s if another can take its place.

## The catalog

```sh
.conda/bin/python -m bench.tier
```

One run, with every node on the one machine and other work sharing it. The last two columns are the
longest of five waits for a latest query's answer, the second with 120 versions to roll forward.

| Origins | Head check p50, p99, ms | Checks for each catalog read, 16 clients | Publishing one row, ms | etcd's leader paused, s | etcd emptied and restarted, s |
|---|---|---|---|---|---|
| 1 | 0.17, 0.64 | 3.1 | 175 | | |
| 5 | 2.6, 4.9 | 8.0 | 182 | 1.8 | 2.9 |
| 20 | 2.9, 6.2 | 7.9 | 239 | 2.1 | 2.7 |
