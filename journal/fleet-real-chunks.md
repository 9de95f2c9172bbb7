# Real chunks on 65 machines, and real power loss on 64

## The problem

Earlier fleet runs had chunks of 4 to 50 KB, or capped links, and predate today's exchange, following and spreading. Nobody
knew what limits a herd at the real size when each host has its own processors and disk.

## The method

`bench.fleet.rounds`, which [a market's day](market-day.md) has since replaced, runs one round on every machine by the wall clock. A round of Lacuna starts an empty tier and empty hosts,
and deletes them afterwards.

| Option | Verdict |
|---|---|
| One tier, with hosts that evict between runs | Rejected. Origins remember a herd for ten minutes, so the second run is not cold. |
| One tier for each release, with new files for each run | Rejected. The origins' disks could not hold nine publishes. |
| A new tier for each round | Chosen. It costs 15 s a round, and lets any two releases take turns. |

There were 56 hosts with three cores each, 5 origins with four, 3 catalog members with one and a publisher with eight. All were
virtual AMD EPYC machines with 4 GiB a core. Their links were tunnels with an MTU of 60,000 that run on the machines' own cores.
Speeds vary between runs, and processors by up to a factor of two between machines.

Each host asked for 2,000 chunks of 556 KB on average, 1.11 GB in all. With 56 hosts, p99 is also the maximum. libtorrent moved as
many bytes, with no TLS, sync or SQL, and the origins' machines as seeds.

The floor was first one TCP stream from each host to the next. On six machines that took from 3.4 to 17 s, by the pair. Each host
now sends equal shares to eight others, which is closer to what a herd can use.

## The cold herd on uncapped links

Times are in seconds, in the order of the runs.

| System | p50 | p99 | Origin copies | Origin requests |
|---|---|---|---|---|
| `241b59b` | 5.54, 5.77, 5.76 | 7.11, 6.56, 6.73 | 13.4 to 13.9 | 5,091 to 5,293 |
| `9f30f78`, in turn with it | 5.97, 5.96, 6.14 | 7.08, 7.15, 6.95 | 1.8 | 589 to 596 |
| libtorrent, in turn with it | 4.65, 4.73, 4.81 | 5.48, 5.66, 5.72 | 8.0 to 8.4 | |
| `d185d83`, earlier | 7.04, 5.76, 5.62 | 8.85, 7.10, 6.89 | 13.9 to 15.0 | 5,049 to 5,896 |
| `9f30f78`, in turn with it | 5.71, 5.64, 5.52 | 6.55, 6.61, 6.79 | 1.8 | 590 to 593 |
| libtorrent, in turn with it | 4.85, 4.79, 4.69 | 6.04, 5.64, 5.49 | 8.1 to 8.4 | |
| Plain TCP into memory | 3.70, 3.55, 3.49, 3.66 | 4.61, 5.33, 4.90, 5.06 | | |
| Plain TCP, written and synced | 4.56, 3.93, 3.82, 4.00 | 5.86, 5.66, 5.36, 5.57 | | |

The p99 of `241b59b` is 1.2 times that of the stored transfer, and 1.9 times the median transfer into memory. It is level with the
last release within the noise, and a fifth behind libtorrent. Processors are the limit. A host's machine works for 13.6 s in a
wait of 5.7 s on three cores, and loses another 2 s to its hypervisor. About half of that is the host, and the rest is the tunnel
and the kernel. In a profile of one host, SQL took as many samples as all of the fetching, and no function of ours stood out.

| Median processor time, and highest peak memory | Host | Origin | Catalog member |
|---|---|---|---|
| `241b59b` | 6.9 to 7.3 s, 246 MB | 2.6 to 2.8 s, 101 MB | 0.3 s, 46 MB |
| `9f30f78` | 7.5 to 7.8 s, 171 MB | 0.5 s, 85 MB | 0.2 s, 44 MB |
| libtorrent, whose memory includes its mapped file | 4.1 to 4.2 s, 1,411 MB | 4.5 to 4.8 s, 990 MB | |

We first read the 8.85 s as a regression. The extra time was all in the kernel, and came back whenever a herd of either release
wrote to memory that had not just been freed. A virtual machine probably pays for the first touch of a page. Every later cold
herd came straight after a deletion.

## The cold herd at 1 Gbit/s

Only the hosts' links were capped. The floor is 8.89 s by arithmetic; the plain transfer failed here, as told below.

| System | p50 | p99 | p99 over the floor | Origin copies |
|---|---|---|---|---|
| `241b59b`, two runs | 9.33, 9.32 | 9.62, 9.56 | 1.08, 1.08 | 12.3, 12.7 |
| `9f30f78` | 9.57, 9.61, 9.55 | 9.75, 9.69, 9.73 | 1.10, 1.09, 1.09 | 1.8 |
| libtorrent | 10.11, 10.14, 10.18 | 12.52, 12.97, 12.74 | 1.41, 1.46, 1.43 | 7.9 to 8.3 |

## Following and spreading

These ran at `d185d83`, on uncapped links. Hosts learnt their habit from the cold herd and two small publishes.

| Workload | p50 | p99 | Beside it |
|---|---|---|---|
| Queries over the 20 s after a commit | 0.94, 1.01, 1.00 | 5.25, 5.76, 4.26 | `9f30f78`, two runs: p50 5.40 and 4.82, p99 8.02 and 7.18 |
| All ask at the commit of a `--spread` | 1.37, 3.15, 2.03 | 1.87, 4.70, 2.83 | The publish took 25.1, 17.6 and 20.1 s |
| All ask again for what they hold | 1.39, 1.05, 1.08 | 1.99, 1.58, 1.65 | |
| A cold herd of 9 MB | 0.33, 0.27, 0.26 | 0.42, 0.40, 0.39 | `9f30f78`: p50 0.14, p99 0.22, 0.16 and 0.20 |

Spreading gave 0.21, 0.66 and 0.41 times the p99 of the same round's cold herd, so it **missed** the target of 0.4 in two runs of
three. The sooner the publish ended, the more was left to fetch at its commit: 7%, 34% and 14%. These files were only twice what
the query read. A real publish is fifteen times that, and gives followers a longer start. The warm query alone is 0.23 of the cold one.

The small herd is **twice as slow** as in the last release. Two thirds of its wait was for the five origins.

A rehearsal on 11 machines found that `--spread` uploaded at 63 MB/s against 118 without it, because two files at a time could not
fill these links. `d0aec61` widens that window, and the publishes above ran at 90 to 130 MB/s.

## The simulator

```sh
herd_sim --hosts 56 --origins 5 --link 1000 --origin-link 4000 --framing 1.003 --scan 1030 --footer-bytes 180000 --runs 3
```

The framing, scan speed and footers are those of the runs. For uncapped links, `--link 2430` is the median plain transfer's speed.

| Links | Simulated p99 | Measured p99 | Error | Origin copies, simulated and measured |
|---|---|---|---|---|
| 1 Gbit/s | 9.09 to 9.15 | 9.56, 9.62 | 5% too low | 5 and 12.5 |
| Uncapped | 3.86 to 3.88 | 6.56 to 7.11 | 43% too low | 5 and 13.7 |

The target of 15% is met where links are the limit, and **missed** where processors are. The simulator's hosts are all alike, and
their SQL, fetching and tunnel do not share cores.

## What was checked, and what went wrong

The report checked 2,000 answers on uncapped links, and none was wrong. The publisher's records of the capped rounds were lost, so their
298 answers were compared with the same files' totals from an earlier round. All were right, and each round's named one version.
No node of Lacuna crashed. Every refusal came from a mistake in the driver:

- The first following run of `9f30f78` ended 3 s after its last query was sent, and deleted the tier under 16 hosts. It is left out.
- The capped plain transfer reached its machines after its start, and 38 hosts waited a minute for it. They came to the first capped
  round of `241b59b` when its tier was gone. It is left out, and a round now refuses a start that has passed.

libtorrent's Python module crashed in 4 of 504 transfers, which are missing from its figures. We suspect the alert that
`wait_for_alert` returns, and no longer call it.

## Power loss

The history checker ran for 440 s at `f2a5279`, with 102 hosts on 51 one-core machines, 9 origins, 3 catalog members and 3 publishers. A power cut
drops what was not synced. There were 44, each of a third of the hosts, one origin, the publishers, the whole tier or everything.

In a rehearsal on uncapped links a fill took 15 ms, and only 3 of 18 cuts caught a counted fill. So host machines were capped at 20 Mbit/s
and 1,000 disk operations a second, with `--refill`. That rehearsal also turned syncs off on one machine of six. The checker found
5,678 violations there and none elsewhere, which shows that the cuts do lose data.

| Judged | Count | Broken |
|---|---|---|
| Power cuts, counted by machine | 577 | |
| Answers | 154,124 | 0 |
| Fills that a cut caught, held whole or not at all | 113 | 0 |
| Chunks read back | 648,516 | 0 |
| Confirmed commits in the log, with their files | 298 | 1 |
| Queries answered, or refused with a cause | 154,176 | 195 |
| Live versions read whole at the end | 78 | 24 |

The run **failed**, for two reasons that have nothing to do with power.

- **A publish was left out.** Three hours were re-sorted together, and two of the outputs were later removed. When one of those hours was
  published again, the command reported no change, since the third output might have had its rows. `a1156d2` ties an input only to outputs that it overlaps.
- **Origins with a `send_rate` fell silent.** Four of the nine had one, so some files had no fast origin, which can't happen among the
  five of a local run. When a host hung up, the origin stopped pacing that reply but went on writing until the reset came back, and charged
  it all to the rate. Others then heard nothing for over 10 s, and hung up in turn. On loopback the reset comes at once, so our first attempt
  to reproduce it passed. With a half-closed connection, an origin limited to 250 KB/s sent 190 MB at once. `7a481ae` ends such a reply.

A rehearsal on one machine also showed hosts with peers taking fifteen times as long as one without, when half of the origins were slow.
Their reads never taught them which origins to avoid. `5a2e8be` fixed that before the timed runs.

## Power loss, after those fixes

The run was repeated once at `2f37323`, with the same machines' sizes, seeds, caps and 44 cuts. It **passed**.

| Judged | Count | Broken |
|---|---|---|
| Power cuts, counted by machine | 577 | |
| Answers | 176,983 | 0 |
| Fills that a cut caught, held whole or not at all | 180 | 0 |
| Chunks read back | 2,378,975 | 0 |
| Confirmed commits in the log, with their files | 760 | 0 |
| Queries answered, or refused with a cause | 176,981 | 0 |
| Live versions read whole at the end | 111 | 0 |

No node of Lacuna crashed. The checker's own process on the publishers' machine crashed once inside pyarrow, which writes its source
files. Nothing was published for 28 s, until the next cut restarted it, and the records show that gap as a power cut.
