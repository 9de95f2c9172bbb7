# Testing on separate machines, and what breaks at 40,000 hosts

## The problem

One kernel can't show real power loss, a lost machine, or thousands of hosts with processors of their own. The driver
had to run on anyone's machines, survive the crashes that it studies, and check every answer of a 212 GB table that no
one machine can hold. [The runs](runs/leases-on-a-fleet.md) have their own page.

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
- Later, 147 one-core machines could be had, in three batches, so the 4,059 hosts ran 33 to a core and not 18. `ss` now
  counts the bytes within a machine. A power cut meant for the middle of a herd came 40 s late, as its delay counted from
  when it was ordered, and caught 240 hosts in a query. The second caught 576.

## What the large runs showed

The first, of 3,672 hosts, sent 13.4 copies from the origins. [rendezvous.md](rendezvous.md) tells how we misread that,
and what cured it.

One host in the last run died with a segmentation fault. The kernel's log gave an address in `pthread_detach`, just after
it marks the thread detached and where it reads the thread's flags. Those lie on the thread's stack, which a thread that
has ended meanwhile has freed. Our only short detached thread resolves a name. It now takes a lock that its creator holds
across `detach()`. It needs a preemption between two instructions: it came once in about 45,000 herd queries on cores
with 33 hosts each, and never on one machine, where nodes have numeric addresses. We have no test that provokes it.

The wait is six to eleven times that of a plain transfer. With chunks of 4.4 KB it is the cost of each message, not of
bytes. The 33 hosts of a core account for 23 s of a 63 s wait, and the rest is the tunnel, the kernel and time taken by
the hypervisor.

## Missed: 4,000 hosts within 1.25 times the wait of 400

| Attempt | p99 of the large herd over the small |
|---|---|
| At first, with 36 hosts to two cores | 1.35 |
| One rendezvous; pages asked of the root's neighbours; small pieces in batches | 1.23, 1.23 (77 s against 62) |
| No early relief, and fewer announcements | 1.30, 1.18, 1.29 (70 s against 54) |
| Each machine a site | 1.30 (44 s against 34) |

The last two attempts shortened both waits, and helped the small herd more. Two causes remain.
Footers cross a deeper mesh whole, hop by hop: with 1,000 hosts on one machine that step took 21 s for 5.6 s of transfer.
And without sites a fifth of the small herd's bytes never enter a tunnel. Sites remove the second and leave the ratio, which
points to the first. Passing a footer on in slices, before its hash can be checked, would break the rule that bad bytes are
never passed on; it needs hashes for the slices, and so a new format. It is not built.

## 40,000 hosts, on paper

Costs are scaled from the 4,059-host run, where processors were slow and shared.

| Part | At 4,059 hosts | At 40,000 | Holds? |
|---|---|---|---|
| A table's rendezvous, on one origin | 24,000 announcements, 3.6 s of processor | 240,000 and 36 s, partly under one lock | **Breaks first.** On eight cores that is at least 4.5 s of a 9 s floor. |
| Forwarding | 16 at a time from each origin | The same, with 2,000 hosts behind each and a queue of 1,024 | **Second.** The overflow is told to try again after a second. |
| Extra leases | None to speak of | Relief waits seven rounds, not five | Yes, but a footer whose lessees all die is late by 30 s |
| Head checks | One a query, spread over 20 origins; waiting ones share a catalog read | 2,000 handshakes and checks an origin for a herd | Yes |
| Depth of the mesh | About 3.6 hops at 10 contacts | About 4.6 | Yes |
| A swarm's members at the rendezvous | All | A sample of 8,192 | Yes, but early members then get more than their share of links |
| A host's links and memory | At most 64 links | The same | Yes |

The cure for the first two rows is for each origin to name contacts from its own hosts, and to forward only while there are
leases to give. It is not built.
