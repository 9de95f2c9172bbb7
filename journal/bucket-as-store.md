# History in a bucket, and origins as its cache

## The problem

A table of 40 TB has three copies on the origins: 120 TB, nearly all of it seldom read. At 2 PB it is 6 PB. The copies
are there for durability, which S3 gives for less. What hosts need from origins is speed on new data, and an answer to
"what is the latest?". A study on paper put that at 6 TB of the 120:

| | Size | Where |
|---|---|---|
| Roots, pages and the catalog | Under 1 GB | Three copies |
| Sealed footers | 72 million chunks x 184 bytes = 13 GB | Three copies |
| The last week, which herds read | 168 x 17 GB = 2.9 TB | Three copies for a day, and then one: 3.7 TB |
| Older chunks that are in use | A guess of 5% of the rest, 1.9 TB | One copy |

What was built keeps three copies for as long as a file is whole, so the same 6 TB hold about three days whole, and the rest
of the week is in the cache once it has been read.

## Whose objects

| | Point at the source of a `sync` | Write sealed files to a folder of our own |
|---|---|---|
| Extra storage | None, but for rewritten files | All of it |
| Durability | Depends on the owner's vacuum | Holds |
| Files that are mended, sorted or merged | Need the other design anyway | The same as any |

We built the second.

## A stub is a copy

The study had a commit wait for the PUT in place of three syncs, and had repair of data go away. That would put the bucket
into every commit, and give commits, repair, retirement and sweeps a second set of rules each.

Instead, a *copy* of a file is now the whole file, or a stub (its footer and the name of a checked object), or both. The
commit path has no line about the bucket. Placement, the epoch that guards a sweep and the count of copies treat a stub as
they treat a file, and repair copies whichever form the source has. Each origin decides alone when its own whole copy goes,
since its stub is enough by itself. That is also why a tier can take a bucket one origin at a time: an origin without one
gets whole files from the others, who stream them from the bucket.

The other candidate was a mark in the catalog for each file. Millions of keys don't fit etcd, and a mark in the pages would
make a version of every upload.

## Names that are never used twice

The study's key was the file's id, "with no new stored facts". That loses files. A DELETE that has timed out may arrive
after the file has been published again and its copies dropped, and no grace bounds that. Two tiers in one folder would also share
keys. So each object has a fresh name, which its stubs record. Two owners that can't hear each other may then write the same
file twice. The spare object goes when the file expires.

## What may be deleted

| Option | Why not |
|---|---|
| List the bucket, and delete what no version needs | Work grows with what exists. To a tier whose catalog has gone back, or to a second tier, everything looks like garbage. |
| Delete when the sweep frees the stub | An origin that was down still has its stub, and tells the next publisher that it needs no upload |
| A folder and an id for each tier, with a server-side copy at a restore | Safe, but a restore copies 40 TB and doubles the bill. No id tells a tier from a copy of its disks. |

An object lives for as long as any stub names it, and only the sweep frees a stub. So everything that the sweep already
knows about lost commits, two histories and publishes in progress protects objects too. Each origin logs an object before it
writes or names it, and considers only the logged ones that it has no stub for. It asks *every* member, since a
silent one costs only storage.

The answers are not of one moment. A stub can move from an origin that has yet to answer to one that has answered. So each also says
whether it is about to make a stub, and for how long it has had none, and the round must take less than that. The check
that no version needs the file is a second line: the power-cut simulator runs without it.

Between tiers the facts are marks in the bucket, `.released` and `.loan-NAME`. Each side writes its mark and then lists, as in
Dekker's algorithm, which needs consistent listings and no conditional writes. A dead tier never releases, so its objects
leak until the operator says that it is gone. That setting is a time and not a switch, since a switch left on would let the tier
delete what next year's trial restore has borrowed.

The first version let a copy of an origin's folder delete the original's objects, since the log came with it. The log now
counts only at the address and path where it was written, and a stub without an entry is borrowed like any other tier's.

`rules_model_test.cc` runs these rules for two tiers, with every activity cut into steps in random order. To show that each part
of the rule is needed, and that the search can see a loss, it also runs with one part left out at a time. All eight lose the
file: reused names, no listing before a drop, silence as consent, no busy flag, no idle time, one round of questions in place of two,
unseen loans and an unseen release. The model leaves one combination out, which the rule does not cover: an old disk brings back a
stub, that file is published again between the first round and the release, and a borrower lets go at that moment.

The power-cut simulator's `bucket` workload runs the shipped code over a bucket that fails, garbles, forgets writes and acts
late. Its only failures were its own: it judged a cut from before an expiry beside the bucket from after the deletion.

## Small files

A live table commits 100 files a second, which are merged within minutes. Each object costs a PUT, a read back, a listing and
a read at each other owner, and four more requests to delete. That is about 1,000 requests a second for bytes that nobody will read
from the bucket. A rule by the kind of table would need the root, and would still have to send a live table's last small file
some day. So it goes by size and age: under 1 MiB, a file waits 240 times as long. A full budget overrides that.

## The cache

It is a host's `Mirror`, unchanged. Whole files and cached chunks have separate parts of the budget, which is all that keeps a
sweep from pushing out the newest hours. One budget with a common measure of heat would use the disk better, but a new file has no
heat when its herd is about to come.

Hosts pick among a file's three owners at random, so three caches would read three copies.

| Option | |
|---|---|
| The other owners answer "not here" | A host strikes them off, and is refused if the first owner has just died |
| They pass the read on to the first | One more hop within the site. If that fails, they read for themselves. Chosen. |

A read that waits for the bucket gives up its turn and holds no thread, so a hung bucket can't starve reads of the disk. Room
in the cache is made only after the bytes have come, or a bucket that is down would empty it. The reply's head waits for the
first cold bytes. A later failure can only cut the reply, but the host then asks for the rest, in which the bad range is first, and so
gets an error that names the object. That needed no change to the protocol.

## Figures

`python -m bench.bucket` has five origins, hosts at 1 Gbit/s, and MinIO behind 50 ms. [The manual](../docs/performance.md)
has the figures of a quiet machine. These are of a small run, 0.57 GB and 8 hosts, on a machine with a load of 70 on 32
cores, so the times say little.

| | Median (range) of 3 | Goal |
|---|---|---|
| The table over the origins' disks | 8.0 | 10 |
| The herd on the newest hour, over that without a bucket | 1.18 (1.08-1.22); 0.96 (0.92-1.26) in a smaller run | 1.03 |
| A cold query of 0.4 GB, in floors | 1.42 (1.42-1.61) | 1.25 |
| Copies read from the bucket for a herd on history | 1.14 (1.12-1.15) | 1.1 |
| The cold query over Polars' on the same bytes | 1.04 (1.01-1.16) | 0.7 |

At that size the budget can't be under one hour's file for each origin, which bounds the first row, and a cache of 4.9 MB is smaller than
the 7.7 MB that the herd wants, which is the likely cause of the fourth. The last goal can't be met on the same bytes while Polars
itself is within 1.43 floors, as it was here (1.37). Only fewer bytes, from re-encoding or pruning, can do that.
