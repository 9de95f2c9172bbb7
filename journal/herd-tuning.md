# Tuning the herd on real hosts

## The problem

The [new exchange](herd.md) took 1.17 to 1.21 link floors in the standard herd, where `9f30f78` took 1.14. Its rules had been
chosen in the simulator, which has no packet loss and did not show the gap. Figures are waits over the link floor, from
`bench.herd` on a 32-core machine with no other work, unless they say otherwise.

## Where the time went

A temporary trace gave each host's steps. The footers were in after 1.57 s at the median and 2.16 s for the last host, and the
chunks then took 21.8 s. A full downlink leaves nothing to catch up with, so the tail of the footers largely sets p99.

We had blamed second copies, but they were only 0.6% of the chunks. Single runs with the old release's settings all failed:

| Setting | p50 | p99 | Sent over needed | Retransmitted |
|---|---|---|---|---|
| `9f30f78` | 1.132 | 1.142 | 1.064 | 1.5% |
| `1f97a83` | 1.156 | 1.173 | 1.093 | 2.6% |
| A window of 32 chunks for 48 | 1.151 | 1.164 | 1.088 | 2.2% |
| Rarer offers | 1.153 | 1.173 | 1.088 | 2.4% |
| Both, and the old slices | 1.176 | 1.190 | 1.081 | 1.8% |
| Those, with a window of 24 | 1.206 | 1.230 | 1.078 | 1.2% |
| Those, with small receive buffers | 1.170 | 1.188 | 1.073 | 0.6% |
| Those, with later second requests | 1.168 | 1.190 | 1.077 | 1.7% |

Sending less did not mean ending sooner. And one run cannot show a gain of 0.01.

## Fifteen settings in 32 runs

So we varied fifteen settings at once, in a fractional factorial design. Each effect then compares 16 runs with 16 others. The
herd had 128 hosts and the usual footers, but three columns, so that a run's p99 was about 9,080 ms. A sixteenth column changed
nothing, and shows the noise.

| Change, and its effect in ms | p50 | p99 | Last host's footers | Kept |
|---|---|---|---|---|
| Only a crowd's first host reads a whole list, and the others announce at once | -177 | -197 | -238 | Yes |
| Two more contacts for chunks, not eight (19 neighbours for 25) | -130 | -80 | -14 | Yes |
| A request is late after 250 ms and three times the usual, not 100 ms and twice | -77 | -53 | -14 | Yes |
| Prefer neighbours that have been quick | -19 | -99 | +134 | Yes |
| No chunk upload begins while a footer is being sent | +13 | -61 | -182 | Yes |
| A window of 40 for 32 | -52 | -33 | +16 | Yes |
| Eight neighbours for metadata, not six | -22 | -13 | -50 | Yes, as it saves a constant |
| A metadata window of 3 for 6 | +29 | +29 | -115 | The separate window was removed |
| A host that is ahead does not narrow its window | -27 | +152 | -132 | No |
| Six others: offers, slices, footers at once, and three rules for the origins' turns | -24 to +23 | -29 to +49 | -155 to +114 | No |
| Nothing | +26 | +66 | +76 | |

Only the first three are clearly above the noise. The next three are weak evidence. Together they gave 1.144 at full size.

Two were then narrowed. With uneven interests, two contacts took the simulated p99 from 1.25 to 1.38, so only neighbours that want
the very same list now count. And a neighbour that is wholly silent is still left after 100 ms, as a unit test requires. Announcing
at once costs 0.02 in the simulator with 200 hosts on three origins, and 0.006 with 1,000 on twenty. We trusted the real runs.

Eight other rules were switched off one at a time in the simulator. Five made some case worse. The cap on a batch's growth and the
30 ms wait for a first offer showed little or nothing, but stay: the first guards against a link's bursts, which the simulator lacks,
and neither removal was timed for real. The last was the metadata window.

## Second copies where the origins have room

With 8 hosts, 64 MB and roomy origins, 29 to 47 of 1,280 chunks came twice. A batch is sized to take a quarter of a second, and
neighbours raced any that took longer. Now they race only a read that has stalled or has half a second left, and 2 to 17 come
twice. These counts are from a busy machine.

## Results

These are p99 of three runs each, taken in turn at `54c21dc`. The three systems of the spread herd ran side by side, as did the two
of the steady state. The machine's host kept its cores waiting far more than in the earlier runs.

| Workload | Lacuna | `9f30f78` | libtorrent | Target |
|---|---|---|---|---|
| Standard, at once | 1.145, 1.156, 1.146 | 1.142, 1.144, 1.137 | 1.235, 1.201, 1.313 | 1.15: met in two |
| Standard, with faults | 1.152, 1.164, 1.184 | 1.147, 1.142, 1.148 | | 1.15: missed |
| Real size, at once | 1.069, 1.081, 1.077 | 1.242, 1.219, 1.269 | 1.114, 1.125, 1.110 | 1.10: met |
| The same without SQL | 1.381, 1.076, 1.084 | 1.240, 1.367 | | |
| Real size, spread | 1.115, 1.085, 1.198 | 1.244, 1.256, 1.215 | 1.162, 1.256, 1.186 | 1.10: met in one |

Four earlier runs of the standard herd gave 1.141 to 1.146. On a busy machine at the real size, `db32b6b` took 5.85, 4.51 and 4.38, and peers
off 4.58, 4.27 and 4.31. In one standard herd there, `db32b6b` took 21.1. With peers off, 99 of 128 queries were refused as overloaded,
and 18 after `6f4bcf0`. The standard size was not run with spread arrivals or uneven interests.

| 16 hosts, origins with room | With peers | Peers off | 1.1 times that, and 50 ms |
|---|---|---|---|
| 19 MB each, p50 and p99 in ms, the worst of three cases | 188, 257 | 189, 210 | Met, as with 2, 4 and 8 hosts |
| Steady state, p99 in ms | 91, 90, 94 | 89, 91, 91 | Met |
| Uneven interests, p99 in ms | 1,111, 1,045, 1,089 | 909, 1,069, 1,434 | Met in two |
| 100 MB, spread, p50 in floors | 1.19, 1.13, 1.23 | 1.12, 1.08, 1.16 | Met |
| The same, p99 | 1.72, 1.33, 1.55 | 1.20, 1.14, 1.33 | Missed, twice by 0.02 |

The last row's hosts sent 2 to 4% more, because a host that finds company drops its whole read and loses what is in flight. We
did not trace the 1.72. The fix for second copies above helped, and turning to peers sooner made it worse.

With faults the median is 1.14, and the loss is in the tail. In one traced run, the last host had its footers a second after the median.
Leaving a silent neighbour later, with fewer contacts, gave 1.183 against 1.160. No other attempt was aimed at it, nor at the spread
herd of the real size, whose cause was not measured.

Three hosts asked for 2,432 chunks before and after `lacuna compact`. Warm, they took 75 to 86 ms, and 92 to 99 ms the first time
afterwards, since a host that follows has fetched the new footer. With following off it was 132 to 193 ms against 71 to 95. Fetching and checking
the footer took 20 to 69 ms of that, and finding the held chunks 15 to 22. Nothing was changed for it.

## The run of 1.91

It did not come back. The same herd ran 16 times at a load of 65 to 80, with a trace, and gave 1.15 to 1.28. That was the tuned
code, so the cause is still unknown. The 1.381 above may be of the same kind. Its hosts used 23 s of processor time a GB, where 6 is
usual, with no more bytes sent. That points at the machine: [virtual ones](fleet-real-chunks.md) seem to pay for the first touch of a page.

## Missed: a small herd on origins that are short

A crowd that asks less than 320 MiB of an origin tries the origins first. On [56 machines](fleet-real-chunks.md), 9 MB each then took
0.27 s at the median against the last release's 0.14. We rebuilt that with 24 hosts, on a busy machine.

| Attempt | p50, in floors of 70 ms | Verdict |
|---|---|---|
| As shipped; peers off; `9f30f78` | 6.8 to 7.2; 7.7 to 8.5; 3.7 to 5.0 | Within the target, but behind the release |
| No rule for small crowds | 4.9 to 5.6 | Sixteen hosts on roomy origins then took 470 ms against about 360 with peers off |
| Turn to peers with 0.25 s left, not 0.5 | 8.3 to 11.1, against 6.9 to 9.2 in turn | Dropped reads and second copies raised the bytes sent by up to a seventh |
| With 0.12 s left | 8.8 to 13.7 | Likewise |

A host can't tell a busy origin from its own full link. The origin could say how full it is, if it knew its link's speed.

## Missed: the median when nobody can upload

This is simulated, with 400 hosts whose uploads are all capped. With peers off, whole reads queue and the first end early. Batches share
an origin evenly, so all end near the mean. The median is worse and p99 is better.

| Attempt | p50 | p99 | Requests a host |
|---|---|---|---|
| Peers off | 9.1 | 14.6 | 10 |
| As shipped | 12.1 | 12.6 | 220 |
| Batches of 2 s for all | 12.2 | 12.6 | 82 |
| Batches of 2 s, or 20 s, for a host that neighbours do not help | 11.8, 11.1 | 12.8, 13.1 | 62, 37 |
| Batches of 100 s that may grow at once | 11.3 | 13.6 | 19 |

None reaches the target of 10.0, so none was kept. With 60 such hosts p99 is 2.26 against 2.16, which is within the target.

## Missed: half the processor time

Hashing takes 12% of a host's time, writing to the mirror 16%, the kernel's packet handling 17%, sockets 12% and AES 4%. So three fifths
would remain if all our own code were free. These are single runs at the real size without SQL. In turn, the final
code took 6.0 and 6.3 s a GB, leaving out the 23 above, and `9f30f78` 6.3 and 6.8.

| Attempt | Seconds a GB | Verdict |
|---|---|---|
| None | 5.95 to 6.07 | |
| Pass chunks on from a cache of 32 MiB, which served about two thirds of the uploads | 5.54 | Not kept: 7% is not worth a second cache and its memory |
| A cache of 256 MiB | 5.40 | Likewise |
| Let 256 KB wait unsent in each socket, not 16 | 6.01 | No gain |
| Keep malloc from giving large blocks back | 6.01 | No gain |

## Not tried: a warm query on a one-core host during its own herd

Such a query took 10 to 20 times its quiet time. It competes with each of the fill's threads. They come from the shared executor, and
an unprivileged process can't lower a thread's priority and raise it again.
