# The presence store

A host has to know which of 72 million chunks it holds, find one by hash, commit a fill in one step, and restart in under a second with 2 million held. Figures are from `bench_mirror` on a shared machine (load average 45 to 220).

## A bitmap per file, in SQLite

A fill spans many files and must be all or nothing, which one SQLite transaction gives. A row per chunk as the only record would make a warm query do 1,200 lookups, so the truth is one bitmap per file, loaded with its footer and kept in a bounded cache. Claiming 1,200 held chunks then takes 0.03 ms. Triggers keep the totals, so startup reads one row. Other stores were not tried.

## The hash index is written later

Hashes are uniform, so 2,000 new chunks touch about 2,000 pages of the index. With 2 million chunks held, that took 78 to 139 ms over four measurements. The herd's commit comes after the last chunk, so all of that would add to the wait.

| Option | Outcome |
|---|---|
| Index inside the commit | The cost above, on every cold query |
| Index before the fill, as hints | Not built: a crash or a refused fill leaves hints that only a footer can find again |
| Log the changes as one blob in the commit, and apply them later | Chosen. The commit took 8 to 20 ms on the same mirrors. |

The log is applied in the background or before the next lookup. That transaction is synced too. An unsynced commit that a later failed sync loses would leave a gap in SQLite's log, and take every later commit with it.

## Leftovers need no intent record

Writing "a fill has begun" before each fill would cost a sync. Instead each row stores its file's allocated bytes, and a background scan compares them with `stat`: 176 to 255 ms for 37,500 files. That alone misses a crash between an eviction's commit and its punch, where the two still agree, so rows also have a `loose` flag. With the flag ignored, the simulator found leaked space in 37 of 40 seeds.

## Carry-over moves a chunk only for a compaction

Releasing the old copy whenever a hash matches looks right, but constant columns give equal chunks within one version, and those would move back and forth on warm queries. So a chunk moves only if more than half of its row group's bytes match too. A first version left the old copies readable until the background punch. A unit test showed that a query on the old version then held them again, so they now become holes at the commit.

## A damaged database is not rebuilt from the files

The sparse files could be hashed to find what they hold. We refetch instead: presence is never inferred from content, and bytes that read back may be only in the page cache. The cost is that pins go too.

## A wrong guess

Footers were first read back with the reader for whole sealed files. It checks the leading `PAR1`, which is a hole in a sparse file, so every file that left the cache was dropped as damaged. Answers stayed right; the concurrency test caught it by counting damage.

`explain` first counted every readable chunk as held, the leftovers of a refused fill included. No bit was set, but to a user the fill looked partly applied. The history checker found it under a full disk; only held chunks count now (`IncompleteFillSetsNoBitAndItsBytesSpareARetry`).

The checker also deleted a sparse file whose descriptor was closed. A write to it then failed the fill, and a pending punch failed for good, which refused other tables' fills too. A write now starts the file again, and a punch of a deleted file has nothing to do (`FileDeletedMidFillWithItsDescriptorClosedIsStartedAgain`, `DeletedFileDoesNotStopEviction`).
