# A power cut could leave a failed publish's files on a host

**Found.** By reading, when we gave the [power-cut simulator](../../power-cut-simulator.md) what hosts have come to store since 0.2.0.
No release had this list.

**Cause.** The [list of spread files](../hosts/leftovers-on-hosts.md) was saved after they were stored, and lost them even if their
erasure failed. It also named a root that a cut or an eviction could take, without which it was ignored.

**Fix.** `SpreadList` lists a file before any of it is stored, and until its erasure is durable. It names no root. After a
restart the host looks for the listed files in the newest version.

**Test.** The simulator's workload `records`, which also covers the dates of acceptances in the floor and the tags of pins.
400 seeds made 262,543 cuts and found nothing. With the old order put back, 40 of 40 seeds failed, and with a failed erasure
ignored, 11 of 40.

**Cost.** The list's sync now comes before a spread's first fetch. A host that restarts with files on the list reads that
table's list of files once.
