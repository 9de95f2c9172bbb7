# The journal

Each file records one decision: the problem, the options with their numbers, the choice, and what failed. A file
describes the code as it was then. [The manual](../README.md#manual) describes it as it is now.

## The job

- [The job, and the number to judge it by](job-and-target.md)
- [What the code assumes of Parquet, DuckDB, SQLite, etcd and Linux](assumptions.md)

## Tables and publishing

- [Sealing files with hashes](sealing.md)
- [The version tree](version-tree.md)
- [Taking bounds from decoded data](decoded-bounds.md)
- [Commits and their retries](commit-retries.md)
- [The same data goes in once](same-data-once.md)
- [Files that the engine misreads](mending.md)
- [Compaction](compaction.md)
- [The order of rows](order.md)
- [Syncing from a lake](sync.md)

## Origins

- [The catalog](catalog.md), [when to trust it](recovery.md) and [keeping it small](catalog-growth.md)
- [Placement and repair](placement.md)
- [Freeing space](collection.md)
- [The transport](transport.md)
- [Making a revocation stick](revocation.md)
- [Origins as a cache of a bucket](bucket-as-store.md), a study that was not built

## A host's mirror

- [The presence store](presence-store.md)
- [Eviction](eviction.md)
- [Scans larger than the budget](large-scans.md)
- [The version floor](version-floor.md)
- [One moment for all of a query's tables](one-moment.md)

## Fetching

- [The herd: origins first](herd.md), which replaced [a mesh with leases](herd-leases.md) and
  [its rendezvous](rendezvous.md)
- [Tuning the herd on real hosts](herd-tuning.md)
- [Going round slow origins](slow-origins.md)
- [Following](following.md), and [keeping its habits over a restart](habits.md)

## SQL and results

- [Keeping the engine off holes](engine-and-holes.md)
- [Pruning](pruning.md)
- [Nanoseconds](nanoseconds.md)
- [Building DuckDB with patches](engine-patches.md)
- [Workers](workers.md), which replaced [the first memory cap](memory-cap.md)
- [Streaming results](result-streaming.md)
- [PostgreSQL's protocol, the DB-API and lazy Polars](front-ends.md)
- Speed: [warm queries](warm-speed.md), [one host's gaps](one-host-speed.md) and [public suites](suites.md)

## The code

- [Daemons whose memory levels off](growth.md)
- [Reasons, races and locks](structure.md)

## Testing

- [The history checker](history-checker.md)
- [The power-cut simulator](power-cut-simulator.md)
- [Testing on separate machines](fleet.md), and [with real chunks and real power loss](fleet-real-chunks.md)
- [A day in the life of 4,000 hosts, on 1,000 machines](fleet-day.md)
- [Promises that had no test](untested-promises.md)
- [ThreadSanitizer beside the engine](sanitizers.md)
- [The time that CI takes](ci-time.md)

## Runs

These files keep earlier measurements in full, with their commits, targets and misses.

- [Herds on one machine](runs/herds.md)
- [The release 9f30f78 on separate machines](runs/leases-on-a-fleet.md)
- [One host](runs/one-host.md)
- [The mirror, and the power-cut simulator](runs/mirror.md)
- [Origins](runs/origins.md)
- [Publishing, sorting and syncing](runs/publishing.md)
