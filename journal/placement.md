# Placement and repair

## Problem

Every node must find a blob's three origins without asking, disks should fill evenly, and adding an
origin should move little. After a loss, the copies should come from many origins at once.

## Options

A throwaway simulation of 20,000 blobs on 20 origins, then 21. The least that can move is 4.8%.

| Scheme | Fullest origin over the mean | Copies moved | Origins that share blobs with one |
|---|---|---|---|
| Hash modulo the count | 1.02 | 86% | 4 |
| Ring, one point an origin | 2.02 | 3.1% | 4 |
| Ring, 100 points an origin | 1.15 | 4.7% | 19 |
| **Rendezvous** | 1.04 | 4.7% | 19 |

Rendezvous hashing also ranks every origin, which gives stand-ins and the order of a search for free.
It costs one hash an origin, which is nothing at 20. Because every three origins share some blob,
losing any three at once loses data; the promise is for two.

Whole files are placed, not chunks, so that an origin's disk holds ordinary Parquet and a file can be
checked alone. One new file is then on only three origins, which peers have to make up for.

## Decisions

**The origin that commits counts the copies.** The design has the publisher check them. Then a
publisher would also need epochs, and a rollback would need a list of all that it reuses. The origin
instead compares the new tree with its parent's, level by level. For an append to a table of 3,000
files that is under 12 blobs. It can also have a stand-in fetch a copy whose owner died after the
upload.

**Repair is a pull.** Each origin works out what it should hold from the catalog and fetches what it
lacks. Refilling an empty disk, standing in for a lost origin, taking a share as a newcomer and
relieving a retiring one are the same loop, with no queue of jobs to lose. The cost is that every
origin walks every table's tree, so it remembers each page's links.

**An origin's name is its address,** so that a replacement on an empty disk inherits its place. Replies
carry a random id of the process, so that two spellings of one address count as one copy.

Sites, racks and disks' sizes came later, in [failure domains](failure-domains.md).

## Wrong guesses

- To bound its CPU, an origin rested ten times as long as its last survey took. A survey that had
  waited 2 s for etcd to start then put off all repair for 20 s. The rest now follows the number of
  blobs.
- `cluster status` took "retiring" from one origin and "no surplus" from another. An origin that had
  not yet heard of its retirement would have looked drained, and `forget` would have accepted it. We
  saw this while chasing a test in which a forgotten origin was still listed. A survey now says which
  membership it was for.
- Tests now and then found a fourth copy just after a publish. We blamed a slow origin's stand-in, and
  let the tests wait for it to go. Two faults were behind such copies. The committing origin did not
  count an owner that had missed its last ping, though the publisher had just reached it, and so had
  another copy made: 3 of 4 publishes straight after a restart. It now pings first. And a publisher
  passed over an owner for 5 s or more after one reply had taken 200 ms. It now passes over only those
  that are down. The tests require exactly three again.
- A test that one host's 40 files come from all five origins was loosened when a read was limited to
  four. The limit is now eight, still with at least 2 MiB each, and the test is as it was.
