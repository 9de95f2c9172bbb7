# What a tier still does not bear

The project's own records list these. The first is among [the limits of a tier](../../limits-of-a-tier.md), and each of the others has
an expected failure in tests/e2e/origin/test_open_tier.py.

**Three origins at once.** A blob has three copies, so some three origins hold all of them, however they are placed. More
copies move the number, and [copysets](../../copysets.md) make the loss rarer and larger. A tester's script that kills three
of 13 origins once failed in its set-up. Killing the three that have the head's root fails the next publish, in two runs of
two. The script itself passed eight more runs, and after one the status said that no origin more may be lost.

**A restart of everything, less one origin.** Take four origins, and a commit on A, B and C. Put B, C and etcd back to
images from before it, and leave A down. B, C and D now hold just what they would after a power cut with no such commit. So
going on without A would sometimes give an old version as the latest. `cluster recover --without` is the operator's word
that no disk went back.

**Five of nine voters at once.** The others can't tell five dead voters from five that are cut off with a restored etcd, and
those may confirm commits. If all origins voted, a tier would bear the loss of any half. But each commit would then wait for
25 syncs of 48, for a loss that no promise covers. Racks keep five voters from sharing a fate.
[Two other rules were tried](../../voters.md#five-voters-at-once).

**Tags, and ids that make no version.** Each takes 400 bytes of etcd for good, so the quota lasts for five million, and the
alert fires at half. They can't be forgotten: a tag's name is never given again, and a forgotten id lets a retry undo a
correction. Commits leave etcd because they form a chain, so a ledger can tell what it lacks. These would need a chain of
their own, with its part in recovery and backups. We have not built that.

We then designed a cheaper way. Once every ledger has confirmed a counter in etcd, the entries before it are erased there, and
a ledger that is behind the counter takes them from another. It would bound etcd, but a run showed that etcd is not what gives
out first. Every origin has all such entries in memory, and two ledgers that differ send them in one reply. With the entries
written straight into etcd, at a load of 130, an empty origin took this long to vouch:

| Entries | 10,000 | 50,000 | 200,000 |
|---|---|---|---|
| Seconds | 1.8 | 8.4 | 97 |

That reply had 2 seconds whatever its tags, and now gets one more for each 5,000. The last then took 36 s, at half the load. It has no test. A real bound needs them on
the ledgers' disks and sent in pages too, which changes recovery, so we left it open.

**Voters that hang.** A command's patience does not reach the origin that waits for witnesses.

**In a bucket.** Objects of a lost tier stay, since deleting what no log names could take another tier's. A staged list waits
for the bucket after a restart, since its stubs may have outlived their objects.
