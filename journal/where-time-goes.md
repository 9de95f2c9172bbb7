# Where the time of a cold herd goes

## The problem

Earlier benchmarks gave only the p99 of a herd's waits. That does not say whether to give machines less to do, to shorten a tail, or
to change how hosts coordinate. `python -m bench.herd.phases` now measures the phases.

**These runs are on one machine, so they are not the full size** of 4,000 hosts. The last section says what they leave open.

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
with `bench.fleet load --trace`. A rehearsal on five machines comes first, so that no large machine waits for a mistake in a script.
