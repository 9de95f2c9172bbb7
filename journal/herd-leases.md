# The first herd: a mesh with leases

This design was replaced: [herd.md](herd.md) says why. What it learnt about windows, order and TCP still holds.

From the origins alone the standard herd (128 hosts, 40 Mbit/s, 100 MB) needs 20 times the link
floor. The target is a p99 of 1.15. Figures here are p99 waits over the floor, from `bench.herd` with the
hosts' data on tmpfs, on 32 cores. Unless several are given they are single runs, mostly beside other builds and
tests. The same code gave 1.13 to 1.16 from run to run, and 1.24 when the machine was swamped, so
differences of 0.02 mean little.

## Who fetches from the origins

| Option | Why not, or why |
|---|---|
| A hashed owner for each chunk | Not built. Owners fetch what they don't want, and a private query pays a second hop. |
| The origin holding a file decides as it sends | Not built. It adds no round trip, but every host must ask every origin, which breaks 10 requests a host with 20 origins. |
| Leases from one rendezvous for each table | Chosen. One request gives both contacts and a lease. |

The first host of a herd can't be told from a host that is alone, hence a first lease of
1/32. Swarms are keyed by the hash of their list, so a herd sends no lists, to the rendezvous or to
neighbours; by arithmetic they would have cost 0.2 s at each.

## Mesh or cells

Cells are in commit `dbf9577`, and the next commit removes them. A host takes each of 16 stripes
from its owner among the 15 hosts before it, and its own stripe from the parent cell. They share the
mesh's links and metadata path, and fall back on it when starved.

| Workload | Mesh | Cells | The cells' graph, asking anyone for anything |
|---|---|---|---|
| All at once | 1.14 | 1.82 | 1.18 |
| Spread | 1.23 | 1.51 | 1.34 |
| Faults | 1.14 | 1.93 | 1.21 |
| A second publish, run side by side | 1.17 | 1.75 | |
| After a re-sort, side by side on saturated cores | 1.38 | 2.29 | |

The last column was an accident: the first build of cells lacked the part that enforces stripes.
For uneven and private interests no two hosts have the same list, so cells are the mesh; cells that
relay unwanted chunks were not built. Cells had less tuning than the mesh. Their likely trouble is
that a stripe has one source, which has no link to spare for catching up.

## Following the bottleneck

| Change | Before | After | What showed it |
|---|---|---|---|
| Data on tmpfs, not one disk for all 128 hosts | 3.19 | 1.67 | All hosts ended together, with the load at 134 |
| CUBIC for BBR on peer links (48 hosts, 40 MB) | 1.42 | 1.30 | Pieces came at 70% of link speed |
| A window of 8, 16 or 32 chunks (same size) | 1.42 | 1.30, 1.28 | |
| The same at the standard size: 24, then 40 chunks | 1.67 | 1.17, 1.17 | |
| Slices of 16 kB, not 64, so that requests overtake data | 1.17 | 1.15 | |
| Hosts that lag widen their windows | 1.15 | 1.13 to 1.15 | p99 was 0.6 s behind p50, and is now 0.2 s |
| Reads no longer prefer an origin that is connected (uneven, by its own measure) | 2.57 | 1.36 | The rendezvous, to which all are connected, sent at full speed while the others idled |
| The same change, for private queries (1.05 with peers off) | 1.19 | 1.07 | |

What is left at the standard size, of 23.2 s: 21.3 s for the chunks at the wire's 1.08 (headers,
acknowledgements, about 2% retransmitted), 1.2 s until the footers are in (0.5 s would be their
transfer), and 0.5 s to fill and drain the window. The scan and the sync are hidden.

These did nothing that could be measured: `MSG_EOR` to keep segments whole and so save
acknowledgements; a 10 kB send buffer against retransmission (1.16); and six settings of how many
footers a host sends and asks for at once (footers in after 1.05 to 1.30 s; the slowest was sending
to all askers at once).

Overlapping leases were judged wrongly twice. They were blamed for the private query's loss, but
running them one at a time changed nothing (1.17, then 1.19), as the overloaded origin hid it. So the
overlap came back, and the slowest of four hosts then took 1.12 to 1.68 with half a lease of
overlap, 1.07 to 1.15 with an eighth, and 1.05 to 1.07 with a 64th. Giving a lone host all its
footers in one lease saves round trips, but left the first of 32 hosts waiting 26 s on a busy origin
(1.58 and 1.93) until neighbours could supply leased metadata too (1.29).

Another wrong guess: requests went from 7 to 13 a host at random,
which was blamed on hedging. The client was in fact sending a request again when the reply came
before it had to wait, and the rendezvous then granted leases that nobody heard of: one herd stalled
for 4 s.

## Spread arrivals

The p50 was 1.11 and the p99 1.19 to 1.3, and the slow hosts were the first to come. Seven attempts
changed nothing (1.23 to 1.39): the lag boost only among near peers, the latest arrivals as contacts, 14
contacts, avoiding neighbours that are far ahead, smaller windows, and a random order. Neither did
asking for the rarest piece (1.36 with and without, in the test below on a loaded machine).

A trace of each host's rate showed the old hosts at two thirds of link speed with sources to spare. The
rule that makes a herd end together compared numbers of pieces. So the oldest hosts were "ahead" and
halved their windows, while newcomers doubled theirs. A window decides how many connections are busy,
and TCP shares an uplink by connection. That rule was active in nearly all of the earlier attempts. Now it
compares the ground gained since two hosts met.

The test is the hard part alone: 48 hosts over 1.1 floors, three seeds, three variants side by side
on a quiet machine. The figure is the slowest host.

| Variant | Slowest |
|---|---|
| Lag by number of pieces | 1.31, 1.42, 1.27 |
| Lag since meeting | 1.17, 1.17, 1.16 |
| That, and a window of 24 that may triple | 1.18, 1.15, 1.16 |
| That, and a random order | 1.15, 1.20, 1.17 |
| That, and 14 contacts and a window that may triple | 1.16, 1.15, 1.17 |
| That, and the four latest arrivals as contacts (chosen) | 1.16, 1.15, 1.15 |

An uploader that serves its oldest neighbours first was tried only in a throwaway flow model, where it
moved the loss to later hosts (1.14 to 1.21, against 1.15). The model got the herd that comes at once badly
wrong, so that is weak evidence.

At the standard size the p99 was 1.135, 1.165 and 1.141, so one run in three still misses. Beside three other
herds on the same cores it was 1.26, 1.18 and 1.16. The likely cause of the rest is that until the first host has
finished, the uplinks have nothing to spare.

## A host that is alone

A lone query paid a round trip for each step's announcement, and two for each further lease: 879 ms
against 620 at a round trip of 20 ms. No rule can tell the first host of a herd from a lone one, so the
guess is now cheap to undo: read everything, and drop the read if company comes. With other changes to cold
reads, the two are now level (514 to 544 ms against 521 to 549). Private history takes 10 to 11
requests, down from 18.

Tests found two faults in it. After a compaction the first host is alone with the new footers, though others
hold the chunks, so there it waits for the announcement. And an announcement that ran beside a read found the
connection busy, and went to a paused rendezvous; it now goes to the origin that answered last.

## Requests with uneven interests

They were 12.7 a host, against a target of 10. Each further lease costs an announcement and a read. The
last column is the slowest host by this workload's own measure, with a target of 1.5.

| Attempt | Requests | Slowest |
|---|---|---|
| Pages from the root's neighbours; keys sent at once where lists differ | 10.5 | 1.22 |
| Wait a third of the own lease's time before starving | 9.8 | 1.44 |
| An eighth of it (kept; three runs side by side with others, as below) | 10.7, 10.0, 10.1 | 1.70, 1.37, 1.45 |
| No such wait, and no cap on the second lease of a host with a list of its own | 10.2, 9.9, 10.0 | 1.52, 1.34, 1.56 |
| An eighth, no cap, and twice the share (chosen) | 9.2, 9.4, 9.2 | 1.45, 1.33, 1.37 |

Lifting the cap for everyone made the first host of a spread herd the only source of most chunks (1.24).

## Small herds

With 16 hosts few chunks have a second lessee, and a dead one's chunks were missed only when nothing else
was left. Looking for them from half way took the faults from 1.44, 1.24 and 1.38 to 1.23, 1.19 and 1.36.

Missed: 16 hosts on loopback and one disk take 13 to 22% longer than `baseline`. The cause seems to be the disk. On tmpfs they
take 430 to 470 ms with peers and 870 to 940 without. Peers deliver chunks out of order, but that was not
shown to be the reason. Ticks of 3 ms for 20, a window of 4 MB, and four writing threads for two each
stayed within the disk's noise (0.9 to 1.7 s, and worse on a loaded machine).

## Processor time

We expected batching to halve it. With 48 hosts on three saturated cores and chunks of 4.4 kB, a host took
0.25 to 0.27 s before and after every change tried: disk jobs in batches, slices sized to the link, requests of
64 or 128 kB, rarer offers and ticks, and six contacts. Busy cores batch by themselves, and the profile is flat.

With cores to spare the cost is wake-ups instead, ten or more for each chunk at the standard size. Batched
disk jobs and reads saved 7% (1.12 s to 1.04, at 8 Mbit/s). Rarer offers saved another 13% but lengthened the wait. What worked
is a rest of the loop, for as long as 24 kB take to arrive, while the window is full: 9,800 wake-ups for
25,400, 2.4 s for 3.8, and a p99 of 1.141 for 1.148. A rest of 64 kB saved little more.

## Missed: footers on slow links

A footer must arrive whole before it can be checked and passed on. With 96 hosts at 4 Mbit/s the footers took
9.1 s at the median, for 2.8 s of transfer. At the standard size they take 0.9 s, and are the largest loss after framing.
On a loaded machine, holding an upload's slot for longer gave 9.1 s, one upload at a time 9.5 s, or 8.7 with
a window of two, and the rarest footer first 8.9 to 9.5 s. Not built: hashes for slices of a footer, and
starting on the chunks of the footers that are in.

## Missed: a shared disk

The standard herd writes 640 MB/s in scattered 50 kB pieces. Written that way from 48 plain
processes, this machine's one disk took 680 MB/s with write-back started after each piece (as the
mirror does), 580 with it started every 2 MB, and 510 with only a final sync. All three made about
the same number of requests, since a sparse file's pieces are not adjacent on disk either.

## Missed: flat origin bytes with small chunks

These attempts came before announcements were relayed, after which 1,000 hosts take 3.0 copies.

With 1,000 hosts, 4 Mbit/s and 10 MB (a quarter of it footers), a footer takes half a second a hop.

| Attempt | Copies | p99 |
|---|---|---|
| Hosts took slow spreading for failure, and were leased footers again | 9.6 | 1.81 |
| No extra lease for a piece that other hosts are finding | 5.0 | 1.71 |
| Roots from peers, and small pieces asked for in batches | 5.8 | 1.72 |
| No early third lease of a chunk, as the last run had leased 3.6 copies; run with 30 MB at 6 Mbit/s, short of cores | 4.6 | 2.09 |

In the third run, leases explain 36 of the origins' 59 MB. The rest, 23 kB a host, was not traced;
handshakes and replies are part of it, and do not shrink with the data. Four announcements also went
to a second origin after 2 s of silence, and a second rendezvous leases everything again. Batching did not lower a host's CPU time
(0.74 s, then 0.75 s); its profile is flat, with 46% in the kernel.

## Missed: a stall in small, fast herds

Sixteen hosts on loopback take 1.2 s, but took 4.5 to 4.9 s in 3 of 16 runs. In the two that were logged, the first host
had finished within 0.9 s. The others then waited for the same four chunks, with two or three fewer neighbours than they
had had, until the rendezvous leased those again in the third round.

The likely cause is that both holders of those chunks had reached the cap on what a host passes on, and closed their
streams. On capped links no host gets that far ahead. The rendezvous can't tell this from two slow lessees, whom it trusts
for three rounds. A host that closes a stream could go on offering the pieces that it took from the origins. That is not
built, and the cause is not proven.
