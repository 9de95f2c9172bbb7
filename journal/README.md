# The journal

Apart from [the bugs](#bugs), each file records one decision: the problem, the options with their numbers, the choice,
and what failed. A file describes the code as it was then. [The manual](../README.md#manual) describes it as it is
now.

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
- [Storing fewer bytes](re-encoding.md)
- [Sending each byte once](chain.md)
- [Compaction](compaction.md)
- [The order of rows](order.md)
- [Corrections, and files that come back](corrections.md)
- [Columns that come and go](column-changes.md)
- [Wide files and long texts](wide-and-long-inputs.md)
- [Syncing from a lake](sync.md), [which of its files are committed](committed-snapshots.md) and
  [what a synced table must remember](sync-state.md)

## Origins

- [The catalog](catalog.md), [when to trust it](recovery.md) and [keeping it small](catalog-growth.md)
- [Telling a table from an earlier one of its name](table-identity.md)
- [Placement and repair](placement.md), and [repair beside full and emptied origins](repair.md)
- [Backups in a bucket](backup-in-a-bucket.md)
- [Freeing space](collection.md)
- [The transport](transport.md)
- [Making a revocation stick](revocation.md)
- [Seeing the fleet](fleet-view.md)
- [Machines that are sick and not dead](sick-machines.md)
- [Which etcd](etcd-version.md)
- [Origins as a cache of a bucket](bucket-as-store.md), a study that was not built

## A host's mirror

- [The presence store](presence-store.md)
- [Pins apart from the presence database](pins-apart.md)
- [Excerpts of footers](footer-excerpts.md), and [fetching footers by column](footers-by-column.md)
- [Columns whose filters are proven](proven-filters.md)
- [Eviction](eviction.md)
- [Scans larger than the budget](large-scans.md)
- [The version floor](version-floor.md)
- [One name, one version](names.md)
- [One moment for all of a query's tables](one-moment.md)

## Fetching

- [The herd: origins first](herd.md), which replaced [a mesh with leases](herd-leases.md) and
  [its rendezvous](rendezvous.md)
- [Tuning the herd on real hosts](herd-tuning.md)
- [Sites behind a narrow uplink](sites.md)
- [One scheduler for origins and neighbours](one-scheduler.md)
- [Round trips](round-trips.md)
- [Small queries beside a herd](small-queries-first.md)
- [The processor time of passing data on](relay-cost.md)
- [One heartbeat](heartbeat.md)
- [Going round slow origins](slow-origins.md)
- [Following](following.md), and [keeping its habits over a restart](habits.md)

## SQL and results

- [Keeping the engine off holes](engine-and-holes.md)
- [Pruning](pruning.md)
- [Nanoseconds](nanoseconds.md)
- [Ties in an ASOF join](asof-ties.md)
- [Malformed pages, and a worker's limits](untrusted-pages.md)
- [Building DuckDB with patches](engine-patches.md)
- [Workers](workers.md), which replaced [the first memory cap](memory-cap.md)
- [Reusing partials and answers](reuse.md)
- [Views and macros](definitions.md)
- [Streaming results](result-streaming.md)
- [PostgreSQL's protocol, the DB-API and lazy Polars](front-ends.md)
- [PostgreSQL's meaning on its port](postgres-dialect.md)
- [Snapshots in other processes](snapshots-in-processes.md)
- Speed: [warm queries](warm-speed.md), [one host's gaps](one-host-speed.md), [public suites](suites.md) and
  [scans against the newest DuckDB and Polars](scan-speed.md)

## The code

- [Daemons whose memory levels off](growth.md)
- [Reasons, races and locks](structure.md)

## Testing

- [The history checker](history-checker.md)
- [Random sequences of commands](version-sequences.md)
- [The power-cut simulator](power-cut-simulator.md)
- [Testing on separate machines](fleet.md), and [with real chunks and real power loss](fleet-real-chunks.md)
- [A day in the life of 4,000 hosts, on 1,000 machines](fleet-day.md)
- [A market's day at three sites, and 4,000 hosts again](market-day.md)
- [Promises that had no test](untested-promises.md)
- [ThreadSanitizer beside the engine](sanitizers.md)
- [The time that CI takes](ci-time.md)

## Bugs

Each file says who found a bug, how it showed, its cause, its fix and its test. Some fixes [cost time](cost-of-right-answers.md).

### Open

- [Bugs of the clients that are still open](bug-clients-still-open.md)
- [Open: a partner that was dropped for good holds up a whole restore](bug-dropped-partner-blocks-restore.md)
- [Some functions still confuse equal values with same ones](bug-equal-values-in-sort-keys.md)
- [Open: a forgotten majority can offer an old version](bug-forgotten-majority.md)
- [What a host still gets wrong](bug-host-limits-left-open.md)
- [Bugs that are still open in publishing](bug-open-in-publishing.md)
- [Bugs that are still open in syncing and on origins](bug-open-in-syncing-and-origins.md)
- [Open: two refusals that should be answers](bug-refusals-of-the-catalog.md)

### Fixed

- [A retired origin's address, reused by another tier, took publishes and queries](bug-address-reused-by-another-tier.md)
- [A tier whose addresses all changed never recovered](bug-all-origins-moved.md)
- [The wrong condition chose the row of an ASOF join](bug-asof-condition.md)
- [A backup fell behind on a dropped table, and did not verify it](bug-backup-of-dropped-tables.md)
- [A backup exited 0 without a file](bug-backup-without-a-file.md)
- [One bad byte in one ledger failed queries and stopped repair](bug-bad-ledger-record.md)
- [The example bars closed on the first of tied trades](bug-bars-close-on-a-tie.md)
- [Samples came from the first rows](bug-biased-samples.md)
- [A first file with both names of a column lost one](bug-both-names-in-first-file.md)
- [A bucket folder with only a README emptied the table](bug-bucket-with-only-a-readme.md)
- [A month was taken for a minute](bug-capital-m.md)
- [Renames and chosen partition types were lost with a table's last old file](bug-choices-lost-with-last-file.md)
- [A lost expiry overruled a later tag](bug-clock-ordered-retention.md)
- [A wrong clock freed a dropped table](bug-clocks-freed-data.md)
- [`--delete-where` ignored the end of its condition](bug-condition-loses-its-tail.md)
- [`--delete-where` cut a time of nine digits](bug-condition-rounds-a-time.md)
- [A correction lost its place](bug-correction-loses-place.md)
- [A subquery on a correlated CTE failed, or saw other rows](bug-correlated-cte.md)
- [CSV passed for whole after kill -9](bug-csv-after-kill.md)
- [A null and an empty text were the same in CSV of one column](bug-csv-null-and-empty.md)
- [A materialized CTE lost the table's order](bug-cte-row-order.md)
- [Stalled clients and verify took the daemon past its memory limit](bug-daemon-passes-memory-limit.md)
- [A publish hung if its connection died behind a proxy](bug-dead-connection-behind-proxy.md)
- [Decimals lost digits in silence](bug-decimals-lose-digits.md)
- [Deeply nested JSON crashed a query](bug-deep-json-crash.md)
- [Deeply nested JSON crashed a sync](bug-deep-metadata-json.md)
- [A deeply nested column hung a publish](bug-deep-nesting-hangs-publish.md)
- [A deleted row at the source moved its file to the table's end](bug-deletion-vector-moves-file.md)
- [A Delta log that was left over hid an Iceberg table](bug-delta-log-hides-iceberg.md)
- [`..` after a link led to another folder](bug-dots-after-a-link.md)
- [count(*) gave one row for two empty grouping sets](bug-empty-grouping-sets.md)
- [`--flag=` took the next word for its value](bug-empty-value-takes-next-word.md)
- [An S3 error without an XML element crashed the program](bug-empty-xml-error-crashes.md)
- [Long histories outgrew etcd and the reader of a backup](bug-entries-too-large.md)
- [A month was taken for 30 days, and 0.0 for -0.0](bug-equal-is-not-same.md)
- [An export did not read as its version](bug-export-differs.md)
- [An export that was published again lost or doubled rows](bug-export-published-again.md)
- [A folder replaced by its table's export made a version at every sync](bug-export-synced-again.md)
- [A query that fits was refused, and should have waited](bug-fits-but-refused.md)
- [Times in a macro's default or a PIVOT list lost their zone and digits](bug-folded-literals.md)
- [A window frame far ahead had every row](bug-frame-overflow.md)
- [One bad byte lost every table as a lone origin became a tier](bug-growth-ignored-catalog.md)
- [Spark's LZ4 pages of over 256 KiB were refused as corrupt](bug-hadoop-lz4-pieces.md)
- [A sync took half a copy for its source](bug-half-a-copy-taken-over.md)
- [An Iceberg default read as null in a file with none of today's columns](bug-iceberg-default-lost.md)
- [Iceberg's name mapping was matched without regard to case](bug-iceberg-mapping-case.md)
- [Parameters and users' tables were changed on their way in](bug-inputs-changed.md)
- [least and greatest chose the wrong interval](bug-interval-sort-keys.md)
- [`--keep-last` counted the versions of a table that was gone](bug-keep-last-counted-dropped.md)
- [A late request of one backup could harm a later one](bug-late-delete-in-bucket.md)
- [A late or failed request changed newer data](bug-late-requests.md)
- [lead wrote past the end of a vector](bug-lead-writes-past-its-vector.md)
- [Lists in two levels were misread or refused](bug-legacy-lists.md)
- [list_select crashed on empty lists](bug-list-select.md)
- [A file that moved during a listing was lost or doubled](bug-listing-not-whole.md)
- [A time from the log named the version before](bug-log-time-names-earlier-version.md)
- [A tier counted a running lone origin as a member](bug-lone-origin-as-member.md)
- [Some queries with a long IN list failed as engine_bug](bug-long-in-lists.md)
- [Long texts among short ones took gigabytes](bug-long-texts-among-short.md)
- [A lost commit's files were freed as abandoned](bug-lost-commit-swept.md)
- [A macro's argument bound to a column inside the macro](bug-macro-arguments.md)
- [A map whose key and value share a field's name was refused](bug-map-of-structs.md)
- [The mean of intervals was too large](bug-mean-of-intervals.md)
- [Files that sync read again gave their values to another column](bug-merged-files-change-column.md)
- [One table's missing records stopped the tier](bug-missing-records-stopped-tier.md)
- [The kurtosis of ordinary prices was nonsense](bug-moments-of-prices.md)
- [A filter on random() changed the rows that it kept](bug-moved-random-filters.md)
- [A named file lost its folder's value](bug-named-file-loses-folder.md)
- [Local nanoseconds were compared with instants by the wall clock](bug-nanoseconds-by-the-wall-clock.md)
- [A number that was read again stayed unknown offline](bug-number-forgotten.md)
- [An old accept-history covered a later loss](bug-old-acceptance.md)
- [A pin of 0.1.2 could show half of a commit](bug-old-pin-torn.md)
- [An old snapshot of etcd ruined a restored table](bug-old-snapshot-after-restore.md)
- [Some zones were an hour off since the autumn of 2026](bug-old-zone-rules.md)
- [One bad bit or sector stopped a host, or a query, for good](bug-one-bad-bit-stops-host.md)
- [One bad copy of three failed backups and exports](bug-one-bad-copy-fails-backup.md)
- [One flag decided for every file](bug-one-flag-for-all-files.md)
- [An origin that reached no other origin failed publishes](bug-origin-cut-from-origins.md)
- [One origin's dead or hung disk stopped everyone](bug-origin-with-sick-disk.md)
- [An answer started from an old version after a newer one had ended](bug-overtaken-before-first-byte.md)
- [pandas' NaT, Timestamp.min and Timestamp.max were misread](bug-pandas-marks-of-time.md)
- [Parallel scans passed the fetch limit](bug-parallel-scans-pass-fetch-limit.md)
- [One query left partials that lacked groups](bug-partials-lose-groups.md)
- [A pinned rows_since gave no rows in place of a refusal](bug-pin-falls-back-on-its-mark.md)
- [A pin that exited 0 did not work offline](bug-pin-loses-metadata.md)
- [A pin could have a name that reads as a version](bug-pin-named-like-a-version.md)
- [A pin outlasted its chunks](bug-pin-not-refilled.md)
- [`cluster plan` let two nodes listen on one port](bug-plan-port-twice.md)
- [A date filter for Polars lost rows](bug-polars-zone-rules.md)
- [The PostgreSQL port's limits and codes differed from the manual](bug-postgres-limits-and-codes.md)
- [Rarer differences from PostgreSQL](bug-postgres-rarer-differences.md)
- [Names and stars meant other columns on the PostgreSQL port](bug-postgres-scopes.md)
- [A transaction's first query ignored cancels and timeouts](bug-postgres-snapshot-wait.md)
- [Some values had other types on the PostgreSQL port](bug-postgres-types.md)
- [A prepared statement kept its old column names](bug-prepared-column-names.md)
- [Publishing a damaged file again mended nothing](bug-publishing-again-mends-nothing.md)
- [Work inside a Python snapshot read another version](bug-python-snapshot-scope.md)
- [A query could wait for its metadata for ever](bug-query-waits-for-metadata.md)
- [A refused query evicted what was held](bug-refusal-evicts.md)
- [A rename over two files was not refused](bug-rename-over-two-files.md)
- [Renamed folders doubled a table](bug-renamed-folders-double.md)
- [A busy host went on using its old certificate](bug-renewed-certificate-unused.md)
- [An origin of 0.1.2 showed a part of a restore](bug-restore-during-upgrade.md)
- [A restore forgot joint commits, retries and which table an id belonged to](bug-restore-forgot-state.md)
- [A restore exited 0 and restored nothing](bug-restore-said-done.md)
- [Some results lost values in Python and JSON](bug-results-changed-in-clients.md)
- [One of three origins dropped its copies as it retired](bug-retirement-drops-third-copy.md)
- [A retry undid a correction](bug-retry-undoes-correction.md)
- [A returning origin showed half a commit, undid a drop, or lost its commits](bug-returning-histories.md)
- [A revoked origin still got new files, and vouched for the latest](bug-revoked-origin-trusted.md)
- [A rewritten file was left out, though its rows were gone](bug-rewritten-input-left-out.md)
- [`rows_since` missed a row that a Delta RESTORE brought back](bug-rows-since-after-delta-restore.md)
- [rows_since a dropped table failed unless the new rows were held](bug-rows-since-dropped-table.md)
- [rows_since missed rows that a rollback restored](bug-rows-since-misses-restored-rows.md)
- [rows_since reported an expiry as a loss](bug-rows-since-not-here.md)
- [A slow origin made a tag or a number give another version](bug-slow-origin-changes-name.md)
- [A sort key that the source renamed or dropped broke a sync](bug-sort-key-changed-at-source.md)
- [Any local user could read a sort's spilled values](bug-sort-spill-readable.md)
- [Spark 4.0's variants came as two blobs](bug-spark-40-variants.md)
- [One damaged block of a spill changed a sum](bug-spill-damage.md)
- [A spill took the host past its disk budget](bug-spill-passes-budget.md)
- [A staged list lost or outlived its options](bug-staged-options-lost.md)
- [An Iceberg hint that was one commit behind was believed](bug-stale-iceberg-hint.md)
- [cluster status named tables to any certificate](bug-status-names-tables.md)
- [Sync stopped for good after 1,000 merges of one file](bug-sync-after-many-merges.md)
- [A sync lost the values of folders at or above its source](bug-sync-loses-folder-value.md)
- [A change was taken for already done](bug-taken-for-done.md)
- [A test ran three commands inside the head check's five seconds](bug-test-raced-head-check.md)
- [Text was cut to the date or time that it was compared with](bug-text-cut-in-comparisons.md)
- [A file with three damaged copies was never mended](bug-three-damaged-copies.md)
- [An origin on a new etcd offered an old version](bug-two-catalogs.md)
- [lag and POSITIONAL JOIN went wrong after a short batch](bug-uneven-batches.md)
- [A log that could not be examined was taken for none](bug-unreadable-log-is-no-log.md)
- [Several of the engine's shortcuts changed answers](bug-unsound-shortcuts.md)
- [A used id swallowed another change](bug-used-id-swallows-change.md)
- [Setting the clock back lengthened timeouts](bug-waits-on-wall-clock.md)
- [`sync --watch` sometimes died of SIGTERM in place of exiting 0](bug-watch-dies-of-sigterm.md)
- [`sync --watch` reported a standing fault again and again](bug-watch-repeats-fault.md)
- [Workers together passed the memory limit](bug-workers-pass-memory-limit.md)
- [A zone in one row's text applied to the next rows](bug-zone-outlives-its-row.md)
- [Arithmetic on zoned times was off by an hour or by days](bug-zoned-arithmetic.md)

## Runs

These files keep earlier measurements in full, with their commits, targets and misses.

- [0.2.0 and f2a52a7 against the release c472ea5, with the targets](runs/against-c472ea5.md)
- [Herds on one machine](runs/herds.md)
- [The release 9f30f78 on separate machines](runs/leases-on-a-fleet.md)
- [One host](runs/one-host.md)
- [The mirror, and the power-cut simulator](runs/mirror.md)
- [Origins](runs/origins.md)
- [Publishing, sorting and syncing](runs/publishing.md)
