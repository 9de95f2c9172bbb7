# Sharing a first sync among machines

A first sync of 40 TB takes at least 9 hours through one link of 10 Gbit/s.

| Option | Why not, or why |
|---|---|
| Each machine commits its files | Versions would no longer be whole snapshots, and the order of rows would depend on timing |
| Staged lists and `lacuna commit` | A sync's commit also has its schema, notes and removals, which must all come of one snapshot. The source moves on during hours of copying. |
| A queue of files on the origins | It would balance the machines best, but needs a new protocol, with leases for machines that die |
| Each machine acts as an interrupted sync of some of the files | Chosen |

A sync already logs each file that it has uploaded, and its next run takes those that the source still has unchanged and the
origins still hold. A share writes such a log, and every run reads all of them. So the last run is an ordinary sync, and its
version doesn't depend on which shares ran, when, or how many there were said to be.

Files go to shares by a hash of their names. Dealing them out by size would be more even, but machines list the source at
different times, and one new file would then move others. With thousands of files a hash is even enough.

We have tested this with several processes on one machine, and have not timed it on several.
