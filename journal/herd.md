# The herd: a mesh with leases

From the origins alone the standard herd (128 hosts, 40 Mbit/s, 100 MB) needs 20 times the link
floor. The target is a p99 of 1.15. Figures here are p99 waits over the floor, from single runs of
`bench.herd` with the hosts' data on tmpfs, on a 32-core machine that other builds and tests were
loading. The same code gave 1.13 to 1.16 from run to run, and 1.24 when the machine was swamped, so
differences of 0.02 mean little. docs/herd.md has the current figures.

## Who fetches from the origins

| Option | Why not, or why |
|---|---|
| A hashed owner for each chunk | Not built. Owners fetch what they don't want, and a private query pays a second hop. |
| The origin holding a file decides as it sends | Not built. It adds no round trip, but every host must ask every origin, which breaks 10 requests a host with 20 origins. |
| Leases from one rendezvous for each table | Chosen. One request gives both contacts and a lease. |

The first host of a herd can't be told from a host that is alone, hence leases of 1/32, 1/4 and the
rest. Swarms are keyed by the hash of their list, so a herd sends no lists, to the rendezvous or to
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

## Missed: spread arrivals

The p50 is 1.11 and the p99 1.19 to 1.3. The slow hosts come in the first floor's time, before anyone
has finished. They can take only from the few who are ahead of them, and TCP shares those uplinks
equally with newer hosts that have other sources.

| Attempt | p99 |
|---|---|
| As now: a host behind its neighbours has a window of 64 chunks | 1.19, 1.22, 1.23 |
| That boost only among hosts within 10% of each other | 1.27 |
| Four of the contacts are the latest arrivals, whose uplinks are idle | 1.32, 1.27, 1.26 |
| 14 contacts, six or seven of them the latest | 1.23, 1.27 |
| Avoid neighbours that are far ahead, mildly or strongly | 1.30, 1.39 |
| A window of 9, 14 or 16 chunks | 1.31, 1.29, 1.30 |
| Three quarters of the pieces in random order | 1.29 |

Not tried: an uploader that serves its oldest neighbours first.

## Missed: a shared disk

The standard herd writes 640 MB/s in scattered 50 kB pieces. Written that way from 48 plain
processes, this machine's one disk took 680 MB/s with write-back started after each piece (as the
mirror does), 580 with it started every 2 MB, and 510 with only a final sync. All three made about
the same number of requests, since a sparse file's pieces are not adjacent on disk either.

## Missed: flat origin bytes with small chunks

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
