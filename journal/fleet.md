# Testing on separate machines, and what breaks at 40,000 hosts

## The problem

One kernel can't show real power loss, a lost machine, or thousands of hosts with processors of their own. The driver
had to run on anyone's machines, survive the crashes that it studies, and check every answer of a 212 GB table that no
one machine can hold. [docs/fleet.md](../docs/fleet.md) has the figures.

## The driver

| Option | Verdict |
|---|---|
| A controller that sends each query to an agent on each machine | Not built. It is one more thing to lose in a power cut, and 4,000 sends from one place are not "at once". |
| Each machine follows a seeded schedule in wall-clock time, and writes a record | Chosen. After a crash the same command takes the schedule up again. |
| Expected answers from a full copy of the table | Impossible at 212 GB. |
| Queries that are sums, and totals for each source file taken by plain DuckDB as it is staged | Chosen. The checker adds up the files of the version that an answer names. |

A plain sum of a column would not notice columns taken from two orderings of the rows, which is just what a re-sort
invites. So each term hashes the column with the row's time.

## What went wrong

- A rehearsal on seven machines found a config key that `cluster plan` wrote and the host refused, and a clash of names
  in the driver's records.
- We meant to count the bytes between hosts on one machine at the loopback interface. It showed 420 MB in a run without
  peers, because the machines' tunnels pass through it too. The driver now counts at the interface that leads to other
  machines, and takes the difference, which is too coarse at 3,672 hosts.
- 247 one-core machines could not be had. We packed 36 hosts onto two cores instead, and 102 of 112 such machines came.
- The power cut fell in a herd that was spread over a minute, where a query lasts half a second. So it hit only six
  queries, though it crashed 396 hosts. It should have fallen in a herd that comes all at once.

## What the large run showed

We expected the single rendezvous to be the limit. It was not: it took 10,389 requests in 5.4 s of processor time, and
destroying it inside a herd refused nobody.

The surprise was the origins' bytes: 13.4 copies, against 3.5 at 396 hosts. Chunks were 87 MB of it (10 copies) and
metadata about 69 MB. Our reading was that a host which hears no offer for half a second takes itself for starved and is
leased pieces again, and that on saturated processors a large swarm is often that slow without having lost anything.
Each host also fetched the root from an origin. [herd.md](herd.md) has the changes that followed.

The wait was eight times that of a plain transfer. With chunks of 4.4 KB it is the cost of each message, not of bytes:
a machine spent 46% of its time in the kernel and 26% in user code. That did not improve.

## 40,000 hosts, on paper

Costs are scaled from the 3,672-host run, where processors were slow and shared.

| Part | At 3,672 hosts | At 40,000 | Holds? |
|---|---|---|---|
| A table's rendezvous, on one origin | 10,389 requests, 5.4 s of processor | 113,000 requests and 59 s, much of it TLS handshakes; one connection a host | **Breaks first.** On eight cores that is 7 s of a 9 s floor. If it is silent for 2 s, hosts move to the next origin, which leases everything again. 40,000 connections also come near the unit's limit of 65,536 descriptors. |
| Extra leases | 10 copies of the chunks | Grew faster than the logarithm of the fleet; unknown since the changes | **Second.** Even 100 copies of 1.1 GB take 20 origins only 4.4 s, so it misses the target before it hurts. |
| Head checks | One a query, spread over 20 origins; waiting ones share a catalog read | 2,000 handshakes and checks an origin for a herd | Yes |
| Depth of the mesh | About 3.5 hops at 10 contacts | About 4.6 | Yes |
| A swarm's members at the rendezvous | All | A sample of 8,192 | Yes, but early members then get more than their share of links |
| A host's links and memory | At most 64 links | The same | Yes |

The cure for the first row is to split a table's rendezvous over several origins by host, with a share of the leases
each, or by site. It is not built.
