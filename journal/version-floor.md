# The version floor

The floor is the one thing on a host that can't be refetched. It must never go down unnoticed, and a warm query can't afford a sync.

## Two checksummed copies

| Option | Outcome |
|---|---|
| A second SQLite database | Not built. SQLite treats a damaged or deleted log as one that ended early, so it would roll back to an older floor without an error. |
| One file, replaced by rename | Not built. One bad sector would stop latest queries, and it needs free space, which a full disk lacks. |
| Two copies, overwritten in place one after the other | Chosen. A raise took 0.4 to 0.7 ms on a shared machine. |

A release waits for both copies. With only the first written, losing it would leave a valid but lower floor. With both, either copy alone is at least every release.

Two absent copies could mean a new host. The floor is made before anything else in the folder, so a mirror or a database with no floor beside it means that the floor was lost, and latest queries are refused until the user accepts that.

## Sequence numbers are leased

Each release has a number, and storing each would be a sync per query. The floor stores the end of a block of a million, and a restart skips to it. A release that moves no floor takes under a microsecond.

## What the simulator found

At startup the floor synced the newer copy and then overwrote the other. That is not enough after a failed sync and a kill: the newer copy reads back, the second sync succeeds, and the disk never has it. A cut during the overwrite then left no valid copy, in 3 of the first 100 seeds. Startup now writes the newer copy again before it relies on it.
