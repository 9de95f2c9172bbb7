# How a far site gets going

## Problem

A site 80 ms away, behind 10 Gbit/s, took 3.1 to 3.9 floors for 668 MB of stored ticks. A floor is the 0.92 s that the link needs for the
writer's bytes. The goal was 2.2. The site took 0.8 s to get going, and peaked at 5.8 Gbit/s.

*Real* runs below are of the programs in network namespaces, on a virtual machine of 32 cores with a load of 50 to 70. Up to 15% of its time was
stolen, and the wire's threads waited as long as they ran. So they show causes and large differences only.

## The trace

A log of every request of two far hosts gave this:

| Time, s | What happens |
|---|---|
| 0 to 0.18 | The head check, whose preview takes a second round trip |
| to 0.52 | Ten footers, on two connections in their slow starts |
| to 1.3 or 1.7 | The first batches. A new connection needs two round trips for its handshakes, and eight to grow from 14 KB to 3 MB. |
| to 3.4 | About eight lanes a host. Each brings 4.4 MB in two round trips, one of which is idle. That is 2 Gbit/s. |
| Throughout | Now and then a batch takes a second, on a new connection. |

The number of lanes came from the measured rate, and began at what 1 Gbit/s needs. A host measured only its own lanes, and then divided
by the number of hosts as if that rate were the site's. So a site hardly ever grew wider.

## The roofline

The link holds 100 MB in a round trip, and Linux's default send buffer lets one connection hold about 3. So it takes at least 35 connections.
With 64, slow start reaches the link's rate after seven round trips, and has brought about 115 MB by then. The rest takes 0.46 s. With the
request and the 0.52 s before it, the last byte comes at 1.6 s at best, which is 1.75 floors. Hosts must then still pass it on and scan it.

A connection that is opened after the rate is known comes a second too late. So the site has to open wide before it knows.

## Options

Simulated p99 waits, as means of two or three seeds, in floors of the *stored* bytes. At 10 Gbit/s the goal is 3.8 of those. The first column is

    herd_sim --hosts 6 --far-hosts 6 --uplink 10000 --origins 3 --link 10000 --origin-link 5000 --delay 0.2 --queue 3 --cores 16 \
        --framing 1.05 --footer-bytes 25000 --chunk-bytes 334000 --scan 3000

| Design | 6 hosts, 10 Gbit/s | 1 host, 10 Gbit/s | 8 hosts, 1 Gbit/s | 10 hosts, 1 Gbit/s, 2 paused |
|---|---|---|---|---|
| 0.5.0 | 5.14 | 5.90 | 1.22 | 1.21 |
| Assume 10 Gbit/s, and ask for all in one round on 64 lanes | 3.44 | 3.26 | 1.27 | 1.49 |
| Open on 64 lanes of 4.4 MB, and then go by the rate | 4.16 | 3.69 | 1.22 | 1.22 |
| And renew only lanes whose connections are warm | 3.62 | 3.29 | 1.23 | 1.24 |
| And keep 16 connections open ahead | 3.45 | 3.29 | 1.23 | 1.24 |
| **And keep the lanes on a narrow uplink, with shorter batches** | 3.45 | 3.27 | 1.28 | 1.28 |
| The row before with 96 lanes | 3.42 | 3.14 | 1.24 | 1.24 |
| The row before with first batches of 10.6 MB | 3.52 | 3.16 | 1.22 | 1.22 |
| Move a slow lane's pieces to a warm connection (`7bd9baed5`), without connections ahead | 3.62 | 3.29 | 1.28 | 1.32 |

We kept to 64 lanes, since an origin has 16 turns for each core, and a far lane holds one through its slow start.

## What the simulator did not show

- **The pool closed warm connections.** It kept eight idle ones. When sixteen lanes ended together, some of the next batches got new connections
  and took a second. We first took those for bad luck, and built the moving of slow lanes. Keeping the connections for twelve round trips ended them.
- **Narrowing after the opening cost 8 to 11% at 1 Gbit/s.** Four real hosts took 5.6 to 6.1 s, against 0.5.0's 5.1 to 5.3. When 44 lanes became 16, the
  uplink ran at half its rate for most of a second. We suspected [the pacing](uplink-pacing.md), but it was as slow without. Our guess is that BBR
  raises a rate only slowly once it has left its start-up. Keeping all lanes, with batches of five round trips at the end, gave 5.1 and 5.3 s. The simulator
  prefers narrowing by 4%, but it has no BBR, so we went by the real runs.

## Results

Real runs, without SQL, in seconds:

| Uplink, hosts and bytes | Before | Now |
|---|---|---|
| 10 Gbit/s, 2 hosts of three cores, 668 MB. *Now* is without the connections ahead and the pool's change. | 3.3, 3.8 | 2.6, 2.8 |
| The same with 4 hosts of two cores: the last byte from an origin | | 1.9, 2.0, 2.5 |
| 1 Gbit/s, 4 hosts, 468 MB | 5.2, 5.3 | 5.1, 5.3 |
| 1 Gbit/s, 1 host | 5.2, 5.5 | 5.3, 5.3 |
| 100 Mbit/s, 2 hosts, 200 MB | 20.4 | 19.4 |

With SQL, two hosts of four cores at 10 Gbit/s took 2.33 to 2.51 s, against 3.41 to 3.45. That is 2.5 to 2.7 floors against 3.7, at a load of 150, and the later
program also has quicker sums. **So the goal is not shown.** `python -m bench.herd.fair --cases far` times it on a quiet machine. Those hosts' peak memory
rose from 144 to 175 MB, which is what hosts beside the origins take at the same rate.

**It costs a lone host** 28 MB of memory while it reads on 44 lanes, and at 1 Gbit/s 0.7 more processor seconds, since slow flows bring
small packets. A list of large chunks opens on fewer lanes, so that their buffers stay under 48 MB.

## What is left

The 0.52 s before the first request for chunks is a quarter of the wait. Spreading the footers over the idle connections would save about one round
trip when those are cold, and lose one when a single connection is warm already, so we did not. Slow start takes another 0.6 s, and only padding
or a larger first window on the origins could shorten it.
