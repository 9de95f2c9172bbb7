# Small queries beside a herd or a long scan

## Problem

Beside its host's own herd at 1 Gbit/s, a warm lookup took 3 to 5 times its quiet p50, and a cold query of 1.2 MB 4 to 12 times.
A ping from such a host took 13 to 33 ms in place of 0.1. The peers' CUBIC flows fill the queue in front of the host's link, and every
round trip waits in it. The goal was 2 times at p50 and 3 times at p99, with the herd at most 3% slower.

`bench.herd --workloads beside` measures it. Sampled during a herd, nearly all of the queue is in front of the host's
own downlink: 17 ms at the median and 47 at p99, against under 1 ms in its uplink or an origin's.

## Choice

- **The link.** Each large flow gets a TCP receive window (`TCP_WINDOW_CLAMP`). Together they come to the link's best rate times a
  round trip and an allowed queue. A window of requests can't do this: one chunk is 4 ms of the link, and a host needs one under
  way from each of many neighbours. It needs nothing of the sender.
- **Every host has them.** A flow's acknowledgements wait in the *sender's* downlink queue. While neighbours kept 20 ms there, a
  host with small windows starved, and that was the 6% that the first design cost. So flows between hosts always have windows, for a
  queue of 8 ms. That is 4 ms for five seconds after a small query, and then covers flows from origins too. Links under 200 Mbit/s
  have windows only then.
- **Less while a query is out.** In a new query's first 100 ms, older downloads get 1 ms, and replies under 2 MiB have no window.
- **Delay widens them, not a dip in the rate.** When the link runs below 95% of its best rate (92% beside small queries), it has no
  queue, so the round trips then measured are other queues'. They are added to the windows, and fade with a half-life of a second.
  If the dip came from a lack of chunks, round trips are short and nothing widens.
- **The cores.** The pool stops the workers of long queries with `SIGSTOP` while a new query is under 50 ms old, for at most half of
  the time. `SCHED_IDLE` or `nice` would also yield to every other program. [Idle priority with a watcher](idle-priority.md) has since
  replaced this wherever the host may use it.
- **The disk.** A fill of up to 4 MiB has its own queue for hashing and writing. Its gain was not measured apart.

## Results

All in network namespaces at 1 Gbit/s, on one machine of 32 cores with 40 to 95 busy threads. Every other host had a warm query every
50 ms and a cold one every 500 ms. Each row is three herds of 267 MB a host, in turn with the other rows of its group. Waits are in ms.

| Hosts, and the origins' share | Windows | Warm p50 | Warm p99 | Cold p50 | Cold p99 | Herd, s |
|---|---|---|---|---|---|---|
| 6, 1.0 | Quiet | 7 | 14 | 22 | 30 | |
| | None | 33 | 77 | 204 | 419 | 2.35 to 2.61 |
| | As chosen | 19 | 60 | 73 | 185 | 2.35 to 2.40 |
| 8, 0.25 | Quiet | 5 | 14 | 23 | 29 | |
| | None | 24 | 62 | 149 | 850 | 2.43 to 2.51 |
| | As chosen | 15 | 52 | 82 | 540 | 2.53 to 2.61 |
| 8, 0.25, another run | None | 24 | 63 | 152 | 535 | 2.56 to 2.78 |
| | As chosen | 26 | 71 | 111 | 494 | 2.54 to 2.72 |
| 8, 0.25, no small queries | None | | | | | 2.43 to 2.68 |
| | As chosen | | | | | 2.49 to 2.60 |

These runs widened below 90%, with a half-life of half a second. The thresholds were then made more cautious, for the sake of the
model in the last paragraph of this section. Each part by itself, with fixed windows on 6 hosts and a share of 0.5: none gave a warm
and a cold p50 of 28 and 158, windows of 8 ms on every host 15 and 100, and narrowing them while a query is out 17 and 63. The herd
took 2.31 to 2.44 s in all three.

**The herd's 3% is met within the noise, and the small queries' goal is missed**, at about 3 times for both p50s. The link's queue is
no longer the cause: its median fell from 6–17 ms to 0–1, and its p99 from 39–47 ms to 12. A head check still took 10 ms against 3,
which we put down to the wait for a core on that machine, but did not show. A cold query spends most of its time on its chunks,
38 to 58 ms against 7 to 11. They share an origin's uplink with the herd's reads, and origins don't put small replies first. At
100 Mbit/s the windows gained little and cost nothing.

On one core a host, one run each on the same machine, the warm p50 beside the herd was 17 ms against 54 at `c472ea5` (quiet: 5 and 8),
and the cold p50 130 against 139 (quiet: 25). Beside a scan they were 1.9 and 1.1 times the quiet ones, and beside uploads alone 1.4
and 1.3. That machine had about three busy threads for each core, so it also stands for a busy outside process. The herd took 2.04 s
against 2.18. Nothing here changes a thread's priority. Following was not timed; its flows are treated as any other download's.

In the unit test's model, delay that is not the host's own costs a download 1% at 10 ms, 3% at 20 and 5% at 300. Beside small
queries that is 4, 6 and 8%. Neighbours of `c472ea5` cause about 20 ms of it, until they are upgraded.

## What failed

The first four are from separate machines, where only hosts with small queries had windows.

| Attempt | Small queries | Herd |
|---|---|---|
| Fixed windows of 2 or 4 ms at the best rate seen | Ping 2 to 4 ms; warm p50 on separate machines 15 to 49 ms | 1.1 to 1.6 floors. Where delay is uneven, the windows hold the rate down, and that rate is then taken for the link's. |
| Windows that widen, but kept for a minute and learnt only while they apply | Warm p50 11 to 20 ms | 1.1 to 1.5 floors, even with no small query running |
| Small send buffers too, for the uplink | No measurable gain. The kernel already limits what each socket queues locally. | Needs the peer loop awake all the time, so it suffers when cores are busy |
| A best rate that lasts for minutes | None after one faster download, since the link never looked full again | Unchanged |
| Windows of 3 ms that widen while the rate is under 96% of the best | Warm p50 35 to 21 ms, cold 152 to 104 | 1.09 to 1.16 floors, so they were off by default |
| Fixed windows of 2 to 16 ms, only on hosts with small queries, with few origins | Warm p50 25 to 15–21 ms | 5 to 12% slower. On every host, 1%. |
| Windows on every host, widened by the rate's shortfall | Warm p50 24 to 30 ms against 29 | The rate of 40 ms varies by 15%, and its best is biased high, so they crept to 20–60 ms |

Narrowing only while a head check is out can't help it: the reply waits behind the queue that is there already, and a window that has
been advertised can't be taken back. Not tried: origins that hold large replies back for a small one, and marking packets, which the
benchmark's queues would ignore.
