# Runs of 9f30f78 on separate machines

These runs were made during development, so the code has changed since. [Performance](../../docs/performance.md) has the current
figures.

Hosts then [shared by leases](../herd-leases.md).

The machines were virtual, with 4 GiB of memory a core. Their links were tunnels with an MTU of 60,000 that use the
machines' own cores, and those differed in speed by up to a factor of two. Where links were not capped, processors were the
limit. Hosts on a machine shared its link and disk. No answer in any run was wrong, and no query was refused except by
`baseline`.

## A herd on capped links

Measured at commit `aac9e3d`. 105 hosts had a one-core machine, a disk and 40 Mbit/s each, and three origins 70 Mbit/s
each. All asked at once for 2,000 new chunks, 101 MB with their footers, so the link floor is 20.2 s. Lacuna and libtorrent
ran in turn, three times each. Waits are multiples of the floor. Copies are counted at the origins' interfaces, which sent
about 45% more than the payload, probably in packets that the caps dropped.

| System | p50 | p99 | Max | Origin copies |
|---|---|---|---|---|
| Lacuna | 1.19, 1.19, 1.19 | 1.26, 1.24, 1.26 | 1.27, 1.39, 1.32 | 3.8, 3.8, 3.2; in payload 2.6, 2.7, 2.2 |
| libtorrent, with no TLS, sync or SQL | 1.33, 1.33, 1.32 | 1.42, 1.46, 1.44 | 1.44, 1.47, 1.50 | 11.5, 11.5, 11.6 |
| `baseline`, one run | It refused 60 of the 105 | | | The other 45 took 5 to 12 times the floor |

The p99 **misses** the target of 1.15, which that release met on one machine. In two runs more than one origin
acted as rendezvous, probably because pings between origins were lost on their full links.

## A table of 212 GB

One run, at commit `cb2a625`. 1,400 files with chunks of up to 500 KB went onto 36 two-core origins, since the disks of
20 could not hold three copies. 300 hosts ran on 20 one-core machines.

| Step | Result |
|---|---|
| Generating and staging from 35 machines | 137 s for the slowest |
| One commit of all 1,400 files | 0.5 s |
| 12 Zipf queries a second for 210 s, during the next two rows | 2,554 answers; p50 0.39 s, p99 2.6 s, maximum 5.7 s |
| Compacting the newest 14 files (2.1 GB) | 48 s |
| An origin destroyed with its disk | Repaired within 92 s, of which 60 s is `repair_after`. Each of the 1,402 files then had exactly three copies. |
| Bytes that hosts fetched | 34 GB, of which the 35 surviving origins sent 10 GB in 21,975 requests |
| Processor time (median) and peak memory | Host 2.2 s, 152 MB; origin 18 s, 83 MB; catalog member 10 s, 54 MB |

## 4,059 hosts

There were 20 origins and 123 machines of 33 hosts, all with one core. A herd wants 2,000 chunks and their footers, 11.6 MB.
Plain TCP moved a machine's share of that (383 MB) in 5.6 s at the median, and 11.1 s at worst. At commit `7d245af`, herds of
396 and 4,059 freshly started hosts ran in turn, three times each.

| Hosts, all at once | p50, s | p99, s | Max, s | Origin copies | Requests from hosts | Forwarded among origins |
|---|---|---|---|---|---|---|
| 396 | 47, 46, 45 | 54, 61, 54 | 54, 61, 54 | 2.4, 2.7, 2.7 | 2,888 to 3,032 | 2,051 to 2,175 |
| 4,059 | 63, 65, 58 | 70, 72, 69 | 72, 73, 71 | 2.6, 2.3, 2.5 | 24,479 to 29,892 | 17,163 to 24,119 |
| 4,059, once at `aac9e3d` | 58 | 68 | 69 | 2.3 | 27,929 | 23,032 |
| 396, each machine a `site`, once | 26 | 34 | 34 | 2.3 | 2,866 | 1,941 |
| 4,059, each machine a `site`, once | 32 | 44 | 45 | 2.3 | 21,929 | 16,457 |

| Target | Found |
|---|---|
| At most 3 copies from the origins | Met in payload. Their interfaces sent 6.3 to 6.7 times the 11.6 MB, since handshakes, control messages and their own traffic add 12 kB a host. |
| At most 40,000 origin requests a herd | Met by hosts' requests. With the announcements that origins forward it is 42,000 to 54,000. |
| p99 within 1.25 times that of 400 hosts | **Missed** in two of three: 1.30, 1.18, 1.29. With sites, 1.30. |

Bytes between hosts on one machine are cheaper, and were 21% of the small herds' but 2% of the large ones'. With sites they
were 81% and 77%. In a large herd a host used 0.7 s of processor time and at most 107 MB, an origin 1 s (the rendezvous
3.6 s) and at most 109 MB, and a catalog member 3 s and 56 MB.

These loads ran with 50 Zipf queries a second beside the herd:

| Load | Queries | p50 | p99 | Max |
|---|---|---|---|---|
| A herd spread over a minute | 4,059 | 1.0 s | 7.3 s | 15 s |
| The Zipf queries beside it | 4,606 | 0.16 s | 2.3 s | 9.6 s |
| A herd all at once, under faults, twice | 4,653; 4,653 | 74 s; 52 s | 94 s; 81 s | 102 s; one host crashed |
| The Zipf queries beside it | 7,354; 7,417 | 6.7 s; 0.27 s | 73 s; 58 s | 89 s; that host |

The faults were a re-sort, a `compact`, the loss of the origin that was the table's rendezvous, and a power cut of 594
hosts. In the first run it caught 240 of them in a query, and in the second (at `aac9e3d`) 576. Afterwards the hosts read
back 68 million held chunks, and none was damaged. The origins sent 330 to 400 MB in 67,000 requests for both loads
together. The host that crashed met a race in starting a name lookup. That is fixed in `6c65cd7`, which has not run on this
fleet.
