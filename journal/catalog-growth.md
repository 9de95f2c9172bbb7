# A catalog that does not grow with its history

## Problem

At 9f30f78 every origin read all tables' states after every write to etcd, in one reply, which the gateway caps at 4 MiB. So a
commit's cost grew with the tables, and about 17,000 stopped the tier. Every commit record stayed in etcd and in each origin's memory.

## Following changes

| Option | Trouble |
|---|---|
| Page the scan | Ends the stop, not the cost. It is what remains for a new session. |
| Filter the scan by `min_mod_revision` | etcd still visits every key |
| A watch | A stream through the gateway, and a probe is still needed to know that it is current |
| **Each transaction copies its writes into one key** | Doubles what etcd writes |

The probe that every head check needs reads that key, so following a commit takes one round trip where it took three. If several
revisions have passed, one transaction reads the key at each. A revision that did not write the key was an older origin's or an
operator's, and brings a whole scan. That is what lets old and new origins share a catalog.

`python -m bench.catalog`, three origins, one run of each build on a 32-core machine with a load of 20 to 60. The builds ran one after
the other, so compare the rows and not the columns. Times are medians.

| Tables | Commit at 9f30f78, ms | Now | `publish` at 9f30f78, ms | Now |
|---|---|---|---|---|
| 20 | 51 | 32 | 272 | 191 |
| 2,000 | 243 | 31 | 669 | 232 |

With 20,000 tables written straight into etcd, under a load of 80, a commit took 37 ms. All three origins vouched again 2.9 s after etcd's
leader was killed, 1.8 s after one of them restarted, and 8 s after etcd was emptied. An origin with an empty ledger took 131 s, since
it reads each table's records by a call of their own. We left that. The survey of an origin's disk also still visits every table
after each commit, in the background.

## Old records

| Option | Trouble |
|---|---|
| Forget records after 30 days | At one commit in 3 s that is still 860,000 of them. Ids would no longer be remembered for good, and a host that was off for longer could not be shown that the head descends from its floor. |
| **etcd keeps 64 for each table, memory 16, and the ledgers' disks all** | A new origin must fetch the rest from the others, and etcd alone no longer rebuilds a ledger |

With 40,000 old records, an origin of 9f30f78 holds 38 MB more after a restart than with none, and this one under 10 MB, which is what the
test requires.

The report was 10 KB a version, and records explain only 1 KB of that. The rest looks like caches and threads' arenas warming up. A lone
origin whose three tables each took a file and lost one, with expiry and a query after each publish, had this private memory:

| Versions | 283 | 843 | 1,986 | 3,191 | 4,433 | 5,863 |
|---|---|---|---|---|---|---|
| MB | 13.6 | 17.4 | 19.9 | 22.0 | 22.4 | 23.3 |

So the slope falls from 7 KB a version to about 0.5 KB, and [a longer run](growth.md#the-catalog) shows it level. After 1,565 versions,
heaptrack showed SQLite's page caches (2.3 MB) and strings (0.8 MB, about the size of the metadata cache) as the largest live blocks, and
both caches have caps. In a tier, 5,000 empty versions took an origin from 70.7 MB to 74.0, with no rise over the last thousand.

## Expired records

At 100 commits a second a ledger grew by 5 GB a day, and was read whole at each start.

| Option | Trouble |
|---|---|
| Forget expired records | Nothing then tells a sleeping host's floor from one on a lost branch. Merges, backups and `log` would all need a horizon. |
| Keep 8 bytes of each root | Enough for floors, but every reply that has a token would have to say that it can't |
| **Pack 256 into one entry, with each root and time** | It still grows, by 1 GB a day at that rate |

Packs change no message and no rule. They drop only the stage. At first they also dropped the ids of `lacuna append`, which were
random, and took 35 bytes a version. But [its retries need ids](batches.md#wrong-guesses).
`bench_ledger`, once on a busy machine:

| Versions | Made by | Bytes each | Once packed | Opening, ms | Head check from version 1, ms |
|---|---|---|---|---|---|
| 100,000 | `append` | 606 | 120 | 0.9 | 0.20 |
| 1,000,000 | `append` | 606 | See below | 1.0 | 0.22 |
| 100,000 | `publish` | 697 | 153 | 0.9 | 0.27 |

Writes wait while a file gives space back, so one with over 64 MB in use keeps its size, and later versions take its free pages.

A ledger of up to 16 MB is still checked whole at the start, which took up to 0.3 s. A larger one is checked while it serves. That is safe,
since every read checks its entries, but damage from while the origin was stopped then takes a second restart to mend. Old records
are read through a second connection, so a head check waits for no sync.

A head check of all tables took 9.8 KB for each, since it repeated each one's 39 partners. No caller read those. It now takes 0.47 KB.

## Commits across tables, times, tags and drops

A commit across tables is one transaction, and a ledger applies a transaction under one lock and in one write. So every ledger is a
consistent cut, and so is the union of several, which is all that recovery needs.

For a time to name one version for good, no later commit may be dated before it. A commit's own time can't promise that for a quiet
table, and "a few seconds ago" fails when a clock jumps. So a reader's origin raises one number in the catalog, and each commit is
conditional on its time being above that. It is raised to the present, so one write serves every earlier time. The first test with a
wrong clock failed: an origin dated a commit nine days ahead in the second before its first ping. It now hears the others' clocks in
the check that precedes any commit.

Tags have their own keys. In the table's state, every commit would have rewritten them all.

For a name that is used again after a drop, we first planned a new UUID with numbers from 1. Hosts remember `TABLE@NUMBER` offline, so
`t@3` would have named two versions, and floors would have needed a list of UUIDs that were dropped on purpose. Going on from the old
chain needs neither. It needs one remark in the first root: otherwise a publish that was drafted before the drop has the right parent,
and brings every old row back.
