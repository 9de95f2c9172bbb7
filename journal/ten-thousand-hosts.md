# Ten thousand hosts, each second

## The question

Do 10,000 real hosts on 48 origins get each second's commit in time, while a wave of 3,000 arrives and a data centre loses power? The goals
are no wrong answer, lost commit or refusal on a healthy host, and a p99 within 1.25 times that of 1,000 hosts, both for new rows and for a cold herd.

One machine can't say. A host with a subscriber takes 0.022 cores and 36 MB there at one commit a second, so 10,000 need 220 cores before
any network, and all want them in the same moment. Light clients leave out the host's own work, its peers and its site. Nor can one kernel lose power in part.

So 50 hosts get three cores, which should do a second's work in under half of it, and an origin two. We start with 1,000 hosts, and add the rest
once that run is good.

## The answer

**No, not with hosts packed like this: 1,000 already miss the second.** Every answer was right. **The run of 10,000 was not made**, so both ratios are unknown. No run of 1,000
was good, and the time for it ran out.

## One machine

`bench.fleet.peak local` played the day once, with 31 hosts, 9 origins, 16 feeds and 10 ms between sites, on a shared machine that was half to two thirds busy. All 7,923 updates and 836
other answers had the right rows, and none was refused. The check of versions' order raised false alarms, since it took the second wave's empty hosts for the first's. They now get new names.

| Scene | From write to answer, p50 and p99, s | Limited by |
|---|---|---|
| Steady | 0.42, 0.78 | The commit, which took 0.36 and 0.54 |
| A correction and a compaction | 0.38, 0.61 | The same |
| The wave arrives, and a site's programs are killed | 0.33, 0.78 | The same |
| Then a rack loses half its packets, and half the wave goes | 0.29, 7.3 | Commits stood still for 7 s |
| The site returns | 0.66, 1.19 | The commit |

| Counts with 48 origins | Requests a second | Each host's cores | Origins' cores | etcd's cores |
|---|--:|--:|--:|--:|
| 16 real hosts, one commit a second | 106 | 0.022 | 1.1 | 1.2 |
| The same with 100 feeds, and one update a second | 539 | 0.126 | 3.2 | 1.5 |
| **Simulated:** 1,000 light hosts, one commit a second | 2,951 | | 2.0 | 2.1 |
| **Simulated:** 10,000 | 17,718 | | 4.5 | 1.4 |

The light hosts of `bench.fleet.light` had a confirmed commit after 0.48 s and 3.9 s at p99. The 10,000 made only 59% of their requests. Four Python processes played them
at a load of 60, and were probably the limit. etcd's work does not grow with the hosts. A host's grows with the feeds, since each makes a file: 10,000 hosts would send
340,000 requests a second.

| **Simulated** cold herd of 1.1 GB, p99 in floors | 1,000 hosts | 10,000 |
|---|--:|--:|
| All near | 1.26 | 1.40 |
| 15% of the hosts and two origins die | | 1.40 |
| The far 30%, at 20 ms and behind 100 Gbit/s | 2.11 | 2.40 |

That is one seed of `herd_sim --origins 48 --link 10000 --origin-link 100000 --cores 8 --scan 4000`.

## A thousand hosts on separate machines

Three data centres, 10 ms apart, each had 16 two-core origins, a member of etcd and 200 *near* hosts. A fourth site, 20 ms away, had 400 *far* hosts, of which 300 were the wave. Each virtual
machine of hosts ran 50. Links were tunnels on the machines' own cores, whose speeds differed by up to a factor of two. The history was 87.5 GB, or 262 with its copies. One feed committed
3,200 rows a second, every host had a subscriber, and each asked for history once in 50 s. A herd was 7 MB a host. One data centre was cut off and lost power, for 79 s in run 1 and 34 s in the others.

| | 1: 006eccdb, three cores for 50 hosts | 2: c7e3aae5, four cores | 3: as 2, with the change below |
|---|---|---|---|
| The commit alone, steady, p50 and p99, s | 0.29, 0.47 | 0.41, 0.71 | 0.44, 0.76 |
| The slowest commit as the site was lost | 2.1 | 2.8 | 1.8 |
| New rows near, steady | 8.3, 28 | 0.66, 1.3 | 0.70, 1.8 |
| Near, after the herds | 13, 63 | 3.5, 10 | 0.71, 2.6 |
| Near, as the site was lost | 11, 56 | 1.8, 8.5 | 0.68, 7.8 |
| Far, steady | 24, 80 | 5.5, 21 | 5.9, 30 |
| Far, as the site was lost | 29, 91 | 3.5, 12 | 4.0, 47 |
| Each cold herd's p99, near | 34 | 10, 12 | 7.1, 7.1 |
| Far | 71 | 22, 23 | 26, 24 |
| Announcements a second, steady and after the herds | 801, 891 | 283, 1,437 | 89, 76 |
| Busy cores of a near machine, likewise | 2.9, 2.9 | 2.1, 3.6 | 2.0, 2.2 |
| Updates and other answers checked | 46,431 | 93,533 | 113,470 |
| Wrong, lost or refused on a healthy host | 0 | 0 | 0 |

The hosts' shared processors limited every wait of several seconds. Far machines were always full. Origins' machines were a sixth to a third busy on average, and etcd's about the same. So
these figures don't say how long a host with cores of its own would wait.

Run 1 also had a rack of four origins lose half of what it sent, while the site was down and half the wave went. Its slowest commit then took 3.7 s. Its second wave came 50 s late, because the
driver waited for the first's queries. In the other runs a sixth of the wave came late. Only its first herd was cold, since we had given all the herds' tables the same rows.

## A busy host makes itself busier

After run 1 we suspected the disks, following and the queries of history. Fresh hosts on the same machines, with each of those changed or not, all kept up, mostly on half of their cores. So the
same load has two states. In the bad one an answer cost a host about 170 processor ms, against 20.

A host announces itself and dials up to eight others when its origin has seen a crowd, or when a read takes long. It does so for a root or a page of a few KB too. A host that is short of processor takes
its own delay for the origin's, and meeting peers delays it more. That is our reading of `Download::ShouldAnnounce`, and of the counts. We took no profile.

Run 3 tested it. In `fill/peer/download.cc`, a near host's download of up to 64 KiB had rank 0, put off meeting those who asked, and announced only once the origins had failed. Near hosts
then recovered after a herd, and the herd was a third shorter. Steady waits gained nothing. That trial is commit `ecae40d6`. The tree has [a narrower form of it](bugs/hosts/slow-host-made-itself-slower.md).

Far hosts take another path, by their site's index, which the change left alone. They fell behind in all three runs, and most in the first and last. With only 100 at their site, they had kept up. We did not trace that.

## What to try next

1. Read tiny lists from the origins, near and far, and check what that costs a thin uplink.
2. Send a small commit's root, pages and footer with its notice. Near hosts in a crowd get no preview, so each level is a request.
3. Repeat this with 1,000 hosts, and then with 10,000, which need about 900 cores.
