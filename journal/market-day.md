# A market's day at three sites, and 4,000 hosts again

## The problem

[The last large run](fleet-day.md) had four hosts to a core and one site, so its waits said little of what an analyst sees. Nothing
had been run with real delay, narrow uplinks, realistic ticks and each host's own columns all at once.

## The driver

| Question | Options | Choice |
|---|---|---|
| How do releases take turns? | Filling the mirrors took 70 to 90 s, twice a round. | They are filled once for each release. Every round starts from a copy of all the disks, which takes 8 s. |
| How is the cold herd cold? | A second large publish would add a minute. | After the open, hosts start again from the saved disks with following off, and ask for the same hour. |
| What does libtorrent fetch? | One payload for all would flatter it or us, by the site. | The same columns of the user's bytes, by piece priorities, and it is told which neighbours are near. |

The open is 3.65 GB in four files, as pyarrow 25 writes 120 columns sorted by symbol, and 30 times the hour before. It is a third of the
real size. Each host wants the time and 8 Zipf columns, and also runs a dashboard of seven panels and one small query a second.

## What the rehearsals changed

These are single runs, with the slowest host's cold wait in seconds.

| Code | Hosts a site | Near | 80 ms | 160 ms | What it showed |
|---|---|---|---|---|---|
| `c472ea5` | 3 | 2.4 | 12.0 | 26.2 | |
| `51cab36` | 3 | 1.6 | 6.9 | 15.8 | One TCP connection carries 2.2 MB a round trip with the kernel's defaults, and a host had three. |
| `f8c5fa6` | 8 | 3.1 | 5.6 | 10.1 | The uplink was a third full. The floor at 160 ms is 15 round trips, and slow start takes six. |
| `67b9be9` | 8 | 3.0 | 4.1 | 5.4 | [As many connections as the link needs](one-scheduler.md), and everything asked for in the first trip. |

Neither the simulator nor the namespaces had shown that limit of a connection. We also blamed the publisher's processor for a publish of
26 s, by multiplying its wait by its cores. That was wrong. It was idle for the last 8 s, and [each file's chain](chain.md) ran at the 55
to 60 MB/s that one plain TCP stream got between those machines.

## 120 hosts at three sites

There were 40 hosts at each site, with three cores, 1 Gbit/s and a full mirror of 1.5 GB each. The sites were 2, 80 and 160 ms from six
origins, behind 2 Gbit/s each. They reached each other over a further 200 Mbit/s, which the floors leave out. Links were tunnels on the
machines' own cores, with an MTU of 60,000. One origin's machine lost 14% of its time to its hypervisor, in the one sample that we took.

The new code was `28088cb`, before three fixes to faults. **There are two runs of each and not three.** A third was lost when the driver
published before a restored tier could vouch, and two of libtorrent's four never began because their start time had passed.
The order was new, old, new, libtorrent, old, libtorrent, and new with faults. Times are in seconds.

| | Site | 0.2.0 | `c472ea5` | libtorrent 2.0.8 | With faults |
|---|---|---|---|---|---|
| Publishing the open | | 42, 32 | 64, 88 | | 39 |
| p99 at the commit | Near | 1.3, 1.0 | 14.3, 19.1 | | 0.7 |
| | 80 ms | 2.3, 2.3 | 27.8, 28.0 | | 0.9 |
| | 160 ms | 11.6, 11.8 | 51.9, 33.1 | | Cut off |
| From the publish's start to p99 | Near | 43, 33 | 78, 107 | | 40 |
| | 80 ms | 44, 34 | 92, 116 | | 40 |
| | 160 ms | 54, 43 | 116, 121 | | 48 |
| Cold p50 | Near | 6.7, 6.8 | 16.2, 21.1 | 13.3, 14.1 | 6.8 |
| | 80 ms | 8.6, 8.6 | 17.7, 14.7 | 15.4, 14.3 | 8.8 |
| | 160 ms | 8.9, 10.0 | 31.4, 30.5 | 18.1, 17.5 | 9.3 |
| Cold p99 | Near | 7.8, 7.7 | 25.3, 29.8 | 17.1, 16.5 | 7.7 |
| | 80 ms | 12.6, 12.3 | 30.1, 29.2 | 19.5, 17.7 | 11.8 |
| | 160 ms | 10.7, 12.7 | 42.4, 41.2 | 23.7, 28.1 | 10.6 |
| The same in floors of the stored bytes | Near | 1.54, 1.52 | 2.42, 2.86 | 1.64, 1.58 | 1.52 |
| | 80 ms | 2.50, 2.44 | 2.85, 2.77 | 1.85, 1.68 | 2.37 |
| | 160 ms | 1.84, 2.18 | 3.59, 3.49 | 2.01, 2.38 | 1.84 |
| And of the user's | Near, 80, 160 | 0.74 to 0.75, 1.2, 0.9 to 1.1 | As above | As above | 0.74, 1.14, 0.90 |
| Small queries' p99, before the cold herd and in it | Near | 0.22 to 1.7, 0.19 to 1.2 | 1.4 to 2.0, 0.39 to 1.8 | | 0.43 to 1.9 |
| | 80 ms | 2.6 to 4.0, 1.0 to 4.5 | 2.6 to 1.7, 3.2 to 1.2 | | 1.9 to 4.1 |
| | 160 ms | 3.1 to 4.8, 3.5 to 5.3 | 7.5 to 2.3, 4.2 to 1.4 | | 3.3 to 4.7 |

With 40 hosts, p99 is the slowest. Our lead over libtorrent is mostly the re-encoding, which halves the bytes. For the bytes that each
moves, it is level with us near by and ahead at 80 ms. A site took 1.5 to 1.8 GB from the origins, where it needed about 1.3 to 1.5, and
the release took 3.0 to 4.7.

In the round with faults, an origin was killed 10 s into the open's publish and stayed dead. We did not confirm that it was in the middle
of a chain. Then etcd's leader was paused for 25 s, and the farthest site was cut off for 18 s, across the commit. Two seconds into the cold
herd, three hosts at each far site and the leader were paused for 15 s. Every host fetches a share first, so those were as much first
fetchers as any. The table leaves out the paused hosts.

The five rounds had 129,667 answers. None was wrong, no host without a fault refused, and nothing crashed.

| Target | Found | |
|---|---|---|
| Cold p99, 1.25 floors, or 1.4 with faults | 1.5 to 2.5, and no more with faults | Missed |
| p99 at the commit near by, a tenth of the release's | 0.09, 0.05 | Met |
| From the start to p99, 0.4 of the release's | 0.47 to 0.56 in the first pair, and 0.29 to 0.36 in the second | Met in one pair |
| Small queries in a herd, 3 times their quiet p99 | 6 to 8 near by, and 1.5 to 4.3 far away | Missed |
| The simulator within 15% | It gives 8.2 s at 80 ms and 9.1 s at 160, which is 15 to 35% too low | Missed |

```sh
build/bin/herd_sim --hosts 80 --far-hosts 40 --far-ms 80 --uplink 2000 --origins 6 --origin-link 2000 --framing 1 \
    --cores 3 --files 4 --row-groups 64 --columns 120 --chunk-bytes 240000 --footer-bytes 220000
```

What is left, none of it traced:

- **Small queries at the far sites wait longer in a herd than the release's did**: 1.0 to 1.4 s at p50 against 0.25 to 0.4. Part of that is
  the benchmark. Hosts start without those hours, and the release's herd lasts long enough for them to become warm. The rest is probably the
  uplink's queue, which we now fill and no receive window guards. The same cold start makes the quiet p99 long, so the far ratios flatter us.
- The site at 80 ms has a longer tail than the one at 160 ms.
- At 160 ms, a few followers had not finished at the commit, and then waited as long as a cold host.
- Publishing took 32 to 42 s here and 19 to 21 s in the rehearsals.

## 4,000 hosts

This was one run of [day.toml](../bench/fleet/day.toml). Hosts ran `9a6734b`, and the origins lacked only its last fix to reading.
We took **523 machines of two cores, and not 1,000 of one**, because they start in half the time and little was left. Eight or nine hosts
shared each machine and its link of 400 Mbit/s. There were 40 origins, 217 GB in two tables, and 50 other queries a second. Mirrors of
300 MB were 66 to 84% full at the start of each scene, and evicted about as much as they fetched. A herd needed 55 MB for each host.

Links were the main limit. A machine's hosts need 9.4 s of theirs, and their processors were busy for a third of the scene, or about as long as the herd.

| Queries | Count | p50, s | p99, s | Maximum, s |
|---|---|---|---|---|
| Cold, three times | 3,996 each | 11.0, 11.8, 11.6 | 13.8, 14.2, 14.0 | 16.5, 16.5, 19.9 |
| Cold, only 400 hosts, twice | 400 each | 10.5, 10.1 | 13.7, 13.4 | 16.7, 15.2 |
| Followed, at the commit of a staged and spread publish | 3,996 | 1.5 | 3.1 | 4.3 |
| Cold over a minute, under the faults, on machines without one | 3,385 | 1.6 | 3.8 | 9.1 |
| Everyday, peers off | 1,942 | 0.24 | 1.32 | 2.2 |
| Everyday, peers on | 1,978 | 0.26 | 1.55 | 2.5 |
| Everyday, in the scenes of the cold herds | 6,789 | 0.35 to 0.39 | 10 to 11 | 14 |

The faults were a compaction, a re-sort, a destroyed origin, a power cut of 306 hosts, a pause of 204 for 35 s, and a partition of about 100 for
45 s. That herd came over a minute, so only about 100 of its queries were running at any fault, and the power cut stopped 8 queries.
That is a weaker test of interrupted fills than [the last](fleet-day.md).

| Target | Found | |
|---|---|---|
| No wrong answer, lost commit, crash or healthy host refused | None, in 61,293 answers. 3.8 million held chunks read back whole. | Met |
| Cold p99 over that of 400 hosts, 1.15 | 1.02, and 1.13 on the same 400 | Met |
| Everyday p99 over peers off, 1.1 | 1.17 | Missed |
| Warm p99 in a herd on a host with its own machine, 3 times its quiet p99 | 0.56 s against 0.046, and as much on one that stayed out | Missed |

- The warm query is a known answer, so its wait is mostly the head check. That it suffers as much outside the herd points to the origins,
  which had two cores each. We did not trace it.
- **Commits queue badly on a large tier.** 200 publishers committed both tables at once, and one landed every 2 to 3 s. We stopped them after
  113 commits, and committed the other 87's staged lists together, in 1.6 s. Nothing was lost. The queue is fair, but it does not batch.
