# Runs of herds on one machine

These runs were made during development, so the code has changed since. [Performance](../../docs/performance.md) has the current
figures.

## Cold herds

Waits are multiples of the *link floor*: the bytes that a host needs over its link speed.

```sh
make bench-herd ARGS="--folder /dev/shm --size real --systems lacuna no-peers libtorrent release baseline"
```

It needs root, and 20 GB in the folder. A system may be `baseline`, `release`, any commit, or the path of a built `lacuna`. A commit is
built once, in `build-COMMIT`. The system `libtorrent` needs Debian's `python3-libtorrent`.

| `--size` | Hosts and links | Workloads |
|---|---|---|
| `standard` | 128 at 40 Mbit/s, each needing 100 MB in 2,000 chunks. Three origins have 5% of their total link speed. | All at once, spread over three floors, with faults, with uneven interests, and more |
| `real` | 12 at 1 Gbit/s, each needing 1.1 GB in chunks of 556 KB. Three origins have 1 Gbit/s each. | All at once, and spread. With `--fetch-only` no SQL is timed. |
| `fast` | 16 at 1 Gbit/s, and origins with room to spare | `small` has herds of 2 to 16 hosts and 19 MB. `steady` has Zipf traffic with top-N queries and joins, full mirrors, appends, and hosts that pause, restart or go. |

Each row is one run on a 32-core machine with no other work, with mirrors in memory. [The journal](../herd.md) has the causes
of the gaps, and the small later changes that these runs lack.

| Workload | p50 | p99 | Beside it |
|---|---|---|---|
| `real`, all at once | 1.09 | 1.10 | libtorrent, with no TLS, sync or SQL: 1.08 and 1.10 |
| `standard`, all at once | 1.17 | 1.21 | |
| `standard`, with 5% killed or paused, 5% slow and an origin killed | 1.16 | 1.23 | |
| `steady` | 27 ms | 98 ms | Peers off: 26 and 102 ms |
| `small`, 8 hosts, the first paused | 176 ms | 181 ms | Peers off: 169 and 175 ms |
| `small`, 16 hosts | 284 ms | 364 ms | Peers off: 185 and 230 ms |

At the real size a host uses 5.8 s of processor time for each GB, without SQL.

## The simulator

`build/bin/herd_sim` runs the shipped exchange, introductions and admission on simulated links, processors and disks. Its defaults
are 4,000 hosts at 1 Gbit/s, 20 origins at 10 Gbit/s and 1.1 GB a host. `--help` lists the faults. A seed replays a run exactly,
on any number of threads.

| `herd_sim --loners 20` | p50 | p99 | Busiest origin's link | Requests a host | Head check p99 |
|---|---|---|---|---|---|
| 4,000 hosts | 1.11 | 1.13 | 18% | 11 | 34 ms |
| `--hosts 40000 --delay 2` | 1.18 | 1.21 | 21% | 7 | 152 ms |

The first takes 12 minutes of processor time, and the second 100. The simulator has no packet loss. It predicts p99 at the real size to within 0.02, and
is up to 0.08 too hopeful at the standard size.

## Following

```sh
make bench-herd ARGS="--folder /dev/shm --workloads followed-spread --systems lacuna no-follow libtorrent"
```

Hosts learn from three earlier hours, and are told nothing. Files have all 120 columns, and the publisher's link is as fast as ten hosts'.
The origins' links are slower, and limit the upload. Each row is one run on a quiet 32-core VM, with mirrors in memory. A *floor* is the
time that a host's link needs for the query's bytes, and a cold herd waits for more than one.

| Workload | Hosts | Floor | p50 | p99 | Beside it |
|---|---|---|---|---|---|
| `followed-spread`: all ask at the commit of a `--spread` | 128 at 40 Mbit/s | 20.3 s | 0.21 floors | 0.23 floors | |
| The same with `--size real --row-groups 120` | 12 at 1 Gbit/s | 4.4 s | 0.25 floors | 0.31 floors | libtorrent's p99 is 1.21 |
| `followed-minute`: queries over seven floors, no `--spread` | 32 at 160 Mbit/s * | 2.5 s | 72 ms | 0.95 floors | A warm query takes 62 ms |
| `followed-others`: the fifth of hosts that ask for other columns | 32 at 160 Mbit/s * | 2.5 s | 1.25 floors | 1.27 floors | 1.26 and 1.31 with following off |
| `followed-morning`: the first query after a re-sort | 32 at 160 Mbit/s * | 2.5 s | 70 ms | 80 ms | A warm query takes 58 ms |

\* `--hosts 32 --origin-share 0.2 --link 160 --row-groups 120`

`python -m bench.notices` times the news of a publish, from just before the head moves. With 200 hosts at one origin the last heard after 15 ms,
and with 2,000 after 37 ms. The origin spent 31 and 220 ms of processor time on each publish.

In the simulated week of `build/bin/bench_following`, queries read 92% of what was fetched ahead, and 64% of them waited for nothing. Its
habits are made up: see [the journal](../following.md).
