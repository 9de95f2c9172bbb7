# One scheduler for origins and neighbours

## The problem

Two layers timed the same read from the origins. `fill/peer/origin_reads` sized it and let neighbours race it. Below that,
`net/tier/read` hedged and probed it, on a thread and an event loop of its own. The lower one could not see the neighbours' bytes, so
it had to be told that it was `crowded`, and then did nothing about a slow origin. The simulator had a model in its place, so no
simulated figure included a hedge.

## Options

| Option | Verdict |
|---|---|
| Ask origins piece by piece, as neighbours are | Not built. HTTP/1.1 takes one request at a time, so a lone read would need a connection for each piece in flight. |
| Have the publisher run a whole `Trader` with peers off | Not built. Publishing would depend on the mirror. |
| One state machine, with each request still on a thread | Not built. It keeps a new event loop for each request, and a second path from the wire to the disk. |
| **One state machine, `net::Lanes`, that shares the download's `Wants`** | Chosen |

A request to an origin is a *lane*. A late lane gives its pieces back to the `Wants`, as a late neighbour does, and whoever is free
takes them. Silence and slowness now start the same thing, a second lane, and the loser is cut. An origin's pieces are checked and
stored as a neighbour's are. A host runs `Lanes` on the peers' loop, a publisher on its own thread, and the simulator on its
network, each through a `Carrier`. An origin's failures are forgotten whenever any origin delivers, so none is excluded for a read.
`tuning_list.h` has every number that steers a lane, and `herd_sim` varies each.

**It is not smaller.** The files that it replaced had 1,253 lines, and it had 1,301, of which 88 are the seam for the simulator. Far
lanes, below, added about 100. Neighbours still have their own rule of lateness, in `Exchange`.

Near herds did not change. These are simulated p99 waits in floors, as means of three seeds.

| Herd | Two layers | One |
|---|---|---|
| 200 hosts on 3 origins | 1.206 | 1.206 |
| 128 with Zipf columns | 1.154 | 1.141 |
| 128, with a tenth paused or killed and an origin lost | 1.169 | 1.177 |
| 128, spread over three floors | 1.112 | 1.115 |
| 24 with 9 MB each, on origins that are short | 8.06 | 8.29 |

A lone host on a link of 25 Gbit/s lost something. It had up to eight threads, each with a connection to each origin, and now has one
connection to each. On a busy machine, 445 MB took 0.56 to 0.83 s against the release's 0.43 to 0.58, and at a worse moment 0.9 to
1.5 against 0.6 to 0.8. Four lanes to each origin gave 0.46
to 0.56 against 0.56 to 0.60 in turn, and are not in.

## Far lanes

On separate machines, one connection brought about 2.2 MB in a round trip, after six trips of slow start. A far host in company had
three, so at 160 ms it got a fifth of its link. With that limit in the simulator, and each host drawing its own columns, it gave the same
10 to 13 floors as the machines. It also showed a fault that larger footers had hidden. When the head check brings all of the metadata,
hosts begin on the chunks before they have met, and each read a long batch of the same list.

These are simulated p99 waits in floors, with previewed footers. Each step includes those before it.

| Step | 3 hosts, Zipf, 160 ms | 40 of those | 8 hosts, 80 ms | 64, on 20 origins |
|---|---|---|---|---|
| Three lanes | 9.4 | 11.8 | 1.21 | 1.56 |
| Lanes by rate times round trip, shared among hosts that want the same, and batches from origins that are warm | 3.2 | 4.3 | 1.25 | 1.70 |
| One piece, not a batch, until a host has met its site | 3.2 | 4.9 | 1.22 | 1.34 |
| Batches of at most 12 MB, claimed among the first pieces; a list of a host's own is claimed at once | 3.3 | 3.9 | 1.22 | 1.30 |
| As shipped: one round, renewed claims, and half as many lanes again, which took a lone host from 1.26 to 1.21 | 3.6 | 4.5 | 1.22 | 1.28 |

The 1,000 hosts went from 3.42 floors and 3.15 copies to 1.42 and 1.12, in one run each. The Zipf lists are 150 MB, or eight round trips
of the link, so a lone host needs 2.5 floors too. With peers off, 3 such hosts take 2.8, so peers cost their slowest host
a quarter, for a cause that was not traced. Forty took 7.0, with fewer lanes. Queries of 4 MB take the same with and without peers,
and those of 22 MB 9% longer at p99.

Real hosts in namespaces, on a machine with a load of 70 to 110, showed two things that the simulator had not. Each figure is one run.

| Case | `c472ea5` | First | Then | Cause |
|---|---|---|---|---|
| A lone host, 267 MB at 160 ms | 5.6 s | 5.5 s | 4.6 s | What the first round left over went to origins with no warm connection. Such a list is now asked for in one round. |
| 8 hosts behind 300 Mbit/s, copies crossing | 1.27 | 1.18 to 1.27 | 1.08, 1.10 | BBR lost a sixth of its packets, and live lanes looked dead to others. Their owners now renew the claims. |
| The same, in floors | 1.80 | 1.52, 1.53 | 1.42, 1.57 | |
| 6 hosts with uneven interests at 160 ms | 25.9 s | 6.0 s | | With peers off, 14.3 s |

## Why one machine had been slower than the release

`f2a52a7` took 1.93 and 2.11 floors in the runs in which processors stalled, and 1.42 in the other. A stall lengthens the wire's round
trip. Its three lanes of fixed size each lost 1.4 round trips between batches, so its rate fell with the round trip. The release sized
its batches by time. That fits the collapse at 160 ms, but the stalls themselves were not reproduced. At a load of 100, 8 hosts took 2.43
floors at `c472ea5`, 2.47 before this change and 2.27 midway through it.

## What failed

| Attempt | Result |
|---|---|
| Ever smaller batches for a lone host, so that its lanes end together | 3.64 floors against 3.05 for equal shares: each gap is a round trip |
| Short first batches for a crowd's first host too, so that company cuts none | 1.32 against 1.34, and slower for a lone host |
| Take over a lapsed claim only when nothing else is left, or only when hungry | 1.39 and 1.47 against 1.29. At the end, all hosts read the same few pieces. |
| Claims that last 40 round trips | 256 hosts took 1.34 for 1.42, but 1.60 for 1.34 with faults |
| Half the window towards neighbours, or 32 to 128 batches for a site | Within the noise, or more copies |
| Any host that lags may use an idle uplink | 1.36 for 1.30, since a cold far lane ends late. It now needs time enough. |

## Missed: 1.25 floors for 64 hosts and more

The simulator gives 1.22 for 8 hosts, 1.28 for 64 and 1.42 for 1,000, where a lone host takes 1.21 and a near herd 1.07. The head check,
the meeting and the slow start cost about 0.13, and a full link can't make that up. The rest is second copies, 2 to 12%, and the
last pieces' way through the site. Most second copies are of claims that lapsed at hosts several hops from the reader. The last
four attempts above, and [three earlier ones](sites.md#missed-125-floors), were aimed at this.

The simulator has no packet loss. After a far origin fails, its lanes' pieces go to one lane at each other origin, which is slower.
