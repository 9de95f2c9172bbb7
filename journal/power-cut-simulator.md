# The power-cut simulator

Killing a process keeps the page cache, and dropping all unsynced writes never puts a bit ahead of its bytes. Neither tests the order of our syncs. The simulator keeps a random subset of unsynced blocks and names; [the runs](runs/mirror.md#the-power-cut-simulator) have the model and the counts.

The disk is a value whose copies share blocks. So a step runs once, the disk is copied before each call, and each copy is cut and checked afterwards. That avoids running a step again for each cut.

## Faults that it found

The first run failed 23 of 100 seeds on the mirror and 12 of 100 on the origin. Each fault began with a failed call or a dead process, before the cut.

| Fault | Fix | Regression test |
|---|---|---|
| A sync of SQLite's log fails and the process is killed. The next one recovers the commit from the page cache and builds on it, and a cut loses both. This lost confirmed heads on the origin too. | `Database::Open` writes a leftover log again and syncs it | `CommitSurvivesAFailedSyncOfTheProcessBefore` |
| A process makes a parent folder and dies before syncing it. The next sees that it exists, and a cut takes the whole data folder, floor included. | `MakeDirectories` syncs such a parent | `FolderSurvivesAParentThatAnotherProcessLeftUnsynced` |
| The floor relied on a copy that a failed sync had left only in the page cache | See [version-floor.md](version-floor.md) | `FloorSurvivesACutAfterAFailedSyncOfTheProcessBefore` |
| A background sync of a new footer fails, and the query's flush then finds nothing to do | The footer stays owed until it is written again | `FlushWritesAgainAFooterThatAFailedSyncLost` |
| SQLite ignores a failed sync of its journal's name, so a cut can tear a database that is being created. It held nothing yet. Seed 61365 found this much later. | The file, its journal and its log are made durable before SQLite writes | `ADatabaseWhoseFolderFailedASyncAtItsCreationNeverComesBackDamaged` |

Seeds 5,001 to 5,400 were run at commit `aac9e3d`. They made 700,849 cuts and found nothing.

## Where the model was wrong

- It first treated a truncation as independent punches. That let the start of a truncated SQLite log come back without the rest, which a journalling file system does not do. A truncation is now undone whole or not at all, and the four seeds in 100 that still had wrong or missing bytes passed.
- It first demanded that a step with no failed call succeed. But a sync that fails when a descriptor is closed is rightly reported by a later step. Now each failed call excuses one failed step of the same process.
- A failed sync first wrote each block with a chance of 40%, so a commit that reported failure almost never came back whole. One deliberate break, punching before settling, went uncaught in 40 seeds. Failed syncs now sometimes write everything.

## Deliberate breaks

Each was a temporary edit, built, run on seeds 1 to 40 and reverted. None is a switch in the product.

| Break | Edit | Seeds that caught it | As |
|---|---|---|---|
| Bit set before the data sync | Move the sync from `SparseFile::Sync` to `Finish` | 40 | `bit_without_bytes` |
| No directory sync | Drop it from `Recorder::RecordLocked` | 40 | `file_gone` |
| Floor not durable | Drop the sync from `Floor::WriteCopy` | 40 | `floor_damaged` |
| Floor raised only in memory | `Floor::Release` does not save a raise | 40 | `floor_lowered` |
| Fill committed in parts | One transaction for each file | 21 | `partial_fill` |
| Failed sync tried again | A second `Sync` in the descriptor cache | 15 | `bit_without_bytes` |
| Descriptor closed unsynced | The cache ignores `written` | 30 | `bit_without_bytes` |
| Punch after a commit that reported failure | Drop `Settle` from `Recorder::Reclaim` | 3 | `bit_without_bytes` |
| Eviction's leftovers forgotten | The scan ignores `loose` | 37 | `space_leaked` |
| Blob confirmed before it is durable | Drop the sync from `BlobStore::Name` | 40 | `name_without_bytes` |
| Blob's name not durable | Drop the sync from `BlobStore::SyncNames` | 40 | `blob_lost` |
| Commits not durable | `PRAGMA synchronous = NORMAL` | 40 on each workload | mostly `confirmed_lost` |
