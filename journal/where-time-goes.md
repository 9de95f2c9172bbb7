# Where the time of a cold herd goes

## The problem

Earlier benchmarks gave only the p99 of a herd's waits. That does not say whether to give machines less to do, to shorten a tail, or
to change how hosts coordinate. `python -m bench.herd.phases` now measures the phases.

The first runs are on one machine. [The last section](#at-full-size) has the full size of 4,000 hosts.

## The method

The program is 0.5.0 (12296bce) with three classes renamed. The machine is a virtual AMD EPYC with 32 cores that ran nothing else. Each node
has a network namespace and a capped link, nodes share all cores, and mirrors are in memory. Every host asks at once for totals of eight
columns of 40 million new, made-up ticks. That is 2,000 chunks: 0.92 GB as written, and 0.89 GB as `publish` stored them. Every answer
was compared with DuckDB's on the source files, and all were right.

```sh
python -m bench.herd.phases --hosts 6 --link 10000 --threads 4
python -m bench.herd.phases --hosts 30 --link 1000 --origin-share 0.1 --threads 2
```

The two commands ran in turn, three times each after one run to warm up. The warm-up runs took 2.15 and 13.9 s. The *link limit* is the
stored bytes over the link's speed, which no design can beat without storing fewer bytes. Times are in seconds, as ranges over the three runs.

| | 6 hosts at 10 Gbit/s | 30 hosts at 1 Gbit/s |
|---|---|---|
| **The last answer** | **2.01 to 2.13** | **11.5 to 11.8** |
| The link limit | 0.71 | 7.15 |
| The last answer, over that limit | 2.8 to 3.0 | 1.6 to 1.7 |
| All processor time that was used, over 32 cores | 1.74 to 1.83 | 10.9 to 11.3 |
| **When half of the hosts; 90%; the last had ended a phase** | | |
| The first 1% of the bytes received | 0.06; 0.08 to 0.09; the same | 0.20; 0.22 to 0.39; 0.24 to 0.45 |
| Half received | 0.75 to 0.77; 0.80 to 0.84; the same | 4.0; 4.1 to 4.2; 4.1 to 4.3 |
| All received | 1.46 to 1.52; 1.49 to 1.54; the same | 7.9; 7.9 to 8.0; 7.9 to 8.1 |
| Answered | 1.96 to 2.10; 2.01 to 2.13; the same | 10.9 to 11.3; 11.3 to 11.6; 11.5 to 11.8 |
| The tail, from 90% to the last | None can show with six hosts | 0.1 to 0.2 |
| **A query's wait, as a mean of the quickest 90%** | 1.94 to 2.07 | 10.8 to 11.1 |
| Computing, or ready to and waiting for a core | 1.80 to 1.90 | 9.6 to 10.1 |
| Waiting for peers | 0.06 to 0.09 | 0.8 to 1.0 |
| Waiting for origins | 0.04 to 0.05 | 0.10 to 0.11 |
| Waiting for the head check and metadata | 0.02 | 0.04 to 0.07 |
| Waiting for the disk: room and syncs | 0.01 | 0.01 |
| **Meanwhile, on such a host** | | |
| Processor time | 8.5 to 9.0 | 11.3 to 11.7 |
| The link was receiving | 0.72 | 7.2 |
| The link was sending | 0.47 to 0.50 | 6.7 to 6.8 |
| Copies that the origins sent | 2.1 to 2.4 | 3.3 |

Each host sends one query, so the row "Answered" also gives the typical request and the slowest.

## What it shows

**The machines are busy. There is little tail, and little waiting for others.** In both herds the cores were busy for 84 to 97% of the
time. At 1 Gbit/s the bytes arrive in 1.1 times the link's limit, and the scan then needs 3 s more. At 10 Gbit/s even the bytes take twice
the limit, since fetching shares the cores with the scan. So each host must be given less to do before coordination matters.

**The last hosts were last for lack of a core.** In the herd of 30, the slowest three took 0.5 to 0.6 s longer than the rest, and spent
0.5 to 0.6 s more computing or waiting for a core. They used about as much processor time (11.1 to 11.5 s), received the same bytes, and met no fault.

We had expected 30 hosts at 1 Gbit/s to fit on 32 cores, from about 4 processor seconds a host in earlier runs with other data. A host took 11 here.
We have not profiled that difference.

## What only more machines can show

Does the tail stay this short when each of thousands of hosts has its own cores and disk, and 20 origins must introduce them all to each other?
One machine can't say, since 30 hosts already use all of its cores, and its mirrors wait for no disk. Hosts that are short of processor time also
hide any delay in coordination, so that run will say most once a host's processor time has come down.

The question is about the full size, so the smallest cluster that answers it has 4,000 hosts and 20 origins. At most 2,048 cores can be
had, which gives a host under half a core. We plan 232 machines of eight cores for the hosts, hold them only for two cold herds, and trace those
with `bench.fleet load --trace`. A rehearsal on seven machines comes first, so that no large machine waits for a mistake in a script.

## At full size

The program is f55806a5. There were 4,000 empty hosts on 232 virtual machines of eight cores, so 17 or 18 hosts shared each machine and its link. Each had
two threads, a mirror in memory, and following off. Twenty origins and one member of etcd had two cores each. All hosts asked within 0.6 s for totals
of eight columns of noisy doubles: 2,000 chunks, 1.11 GB as written and 1.04 GB as stored. Links were tunnels that run on the machines' own cores, and
the machines' speeds differ by up to a factor of two. [The manual](../docs/fleet.md#where-one-herds-time-goes) has the commands.

**This is one run.** We had planned two, but spent the second's time on measuring the links. All 3,985 answers were right, and none was refused.
**The other 15 hosts had not answered when we stopped the run, after about 185 s,** so the checker counts them as failures. All were on one machine,
which four other machines' tunnels reported as silent. Its two remaining hosts answered last of all.

| The limit | Seconds | How it was counted |
|---|--:|---|
| The links, for the median machine | About 112 | Afterwards each machine sent 150 MB a host over plain TCP to eight others. The median took 16.2 s, which we scaled to 1.04 GB. |
| The links, for the quickest tenth | About 83 | The same, from 11.9 s. The very quickest would take 59 s, and 17 machines had not ended after 40 s. |
| The processors | 48 | A machine's measured 388 busy seconds, over its eight cores. Without the tunnels' share it is 33. |

The plain transfer was short, and had a fixed share for each of its eight streams, so it understates what the links can carry. The real limit lies between
48 and 112 s. **The median host took 78 s, which is at most 1.6 times the limit.**

| Seconds until hosts had ended a phase | Half | 90% | 99% | The last that answered |
|---|--:|--:|--:|--:|
| The first 1% of the bytes received | 3.5 | 5.1 | 8.1 | 15 |
| Half received | 42 | 63 | 103 | 160 |
| All received | 78 | 103 | 153 | 179 |
| **Answered** | **78** | **105** | **155** | **183** |

The tail, from 90% to the last, is 78 s, and the hosts that did not answer would have made it longer.

| A query's mean wait, in seconds | The quickest 90% of hosts | The rest |
|---|--:|--:|
| In all | 76.9 | 128 |
| For chunks from peers | 73.4 | 120 |
| For chunks from origins | 0.4 | 2.6 |
| For the head check and metadata | 1.7 | 2.0 |
| For the disk: room and syncs | 0.03 | 0.05 |
| For the SQL alone, which otherwise runs while chunks arrive | 1.4 | 2.7 |

| Meanwhile, on a machine | The quickest 207 machines | The slowest 24 that ended |
|---|--:|--:|
| Its last answer, s | 83 | 135 |
| Core seconds of its hosts | 266 | 334 |
| Core seconds of the tunnel, the kernel and the driver | 122 | 89 |
| Core seconds that the hypervisor gave to others | 106 | 462 |
| GB received; sent | 17.4; 16.9 | 17.7; 6.4 |

So until its last answer a quick machine spent about 40% of its cores on hosts and 18% on the tunnel and the rest, and lost 16% to the hypervisor. The origins sent
18.5 copies in all, answered 200,840 requests, and were a third busy. A host's peak memory was 207 MB, and an origin's 247.

**Hosts waited for bytes, and the links set that pace.** A machine received 225 MB/s, where plain TCP gave the median one 160. Coordination is not what
shows: 4,000 hosts had their first bytes after 3.5 s at the median, and the origins had room to spare.

**The last hosts were last because their machines were slow.** Across machines, the wait follows the share of time that the hypervisor took, with a
correlation of 0.86. They had no more work than the others. The herd already moved work off them: they uploaded 6.4 GB, where the others uploaded 16.9.
A host's own query can't move to another machine, so little of this tail is ours to remove.

Two things are worth doing. Only 5% of the bytes passed between hosts of one machine, since nothing tells a host who is near. And a host used 15.4
processor seconds here, against 9 in the rehearsal of 34 hosts on two such machines. We took no profile, so we don't know how much of that is more
neighbours and how much is crowded hardware. With half a core for each host, this run can't say how the herd behaves on links of 10 Gbit/s.
