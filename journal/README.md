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
- [A second reading of loosened tests and caveats](second-reading.md)
- [ThreadSanitizer beside the engine](sanitizers.md)
- [The time that CI takes](ci-time.md)

## Bugs

Each file says who found a bug, how it showed, its cause, its fix and its test. Some fixes [cost time](cost-of-right-answers.md).

### Open

- [Bugs of the clients that are still open](bug-clients-still-open.md)
- [A copy of old bytes goes in beside a correction with later times](bug-copy-beside-later-correction.md)
- [Open: readers get text for an export's dates, and its folders out of order](bug-export-folders-misread.md)
- [Open: a forgotten majority can offer an old version](bug-forgotten-majority.md)
- [Open: a condition that the scan can't test does not guard one that it can](bug-guard-outside-the-scan.md)
- [What a host still gets wrong](bug-host-limits-left-open.md)
- [Open: a reused name is refused in a table whose time is a number](bug-number-is-no-clock.md)
- [Open: a forgotten origin that returns on 0.2.0 can undo a drop](bug-old-forgotten-origin-undoes-drop.md)
- [Bugs of `drop` that are still open](bug-open-in-drops.md)
- [Bugs that are still open in jobs that give a folder beside a removal](bug-open-in-folder-jobs.md)
- [Bugs of the engine that are still open](bug-open-in-macros-and-full-origins.md)
- [Bugs that are still open in publishing](bug-open-in-publishing.md)
- [Bugs that are still open in syncing and on origins](bug-open-in-syncing-and-origins.md)
- [Open: a full etcd refuses a query of a recent time](bug-refusals-of-the-catalog.md)
- [Open: a host that was stopped can't start on a disk with no free inode](bug-stopped-host-needs-a-new-file.md)
- [Undoing a correction that lay beside its original leaves neither](bug-undone-correction-from-its-folder.md)

### Fixed

- [A retired origin's address, reused by another tier, took publishes and queries](bug-address-reused-by-another-tier.md)
- [A refusal's advice brought deleted rows back](bug-advised-flag-brings-rows-back.md)
- [ALL of a null list was true](bug-all-of-a-null-list.md)
- [A tier whose addresses all changed never recovered](bug-all-origins-moved.md)
- [A long answer was cut if its own chunks had the room for its spill](bug-answer-cut-by-own-chunks.md)
- [`ARRAY(SELECT ... ORDER BY x)` sorted by the table's `x`](bug-array-sorted-by-the-column.md)
- [A time of day from an older pyarrow got a zone](bug-arrow-time-of-day-gets-a-zone.md)
- [The wrong condition chose the row of an ASOF join](bug-asof-condition.md)
- [A correlated ASOF join mixed its outer rows](bug-asof-in-lateral.md)
- [An ASOF join since midnight took the day's first quote](bug-asof-since-midnight.md)
- [A backup erased the tags of a table that a restore had left out](bug-backup-erases-tag-of-left-out-table.md)
- [A backup erased a left-out table's tags once its name was used again](bug-backup-judges-tags-by-name.md)
- [A backup succeeded on a tier that had lost its tables](bug-backup-of-an-emptied-tier.md)
- [A backup fell behind on a dropped table, and did not verify it](bug-backup-of-dropped-tables.md)
- [A backup within a drop's grace lacked the dropped table](bug-backup-skips-dropped-table.md)
- [A backup exited 0 without a file](bug-backup-without-a-file.md)
- [One bad byte in one ledger failed queries and stopped repair](bug-bad-ledger-record.md)
- [The example bars closed on the first of tied trades](bug-bars-close-on-a-tie.md)
- [`--base` repeated a credential](bug-base-repeats-credential.md)
- [Samples came from the first rows](bug-biased-samples.md)
- [A first file with both names of a column lost one](bug-both-names-in-first-file.md)
- [A bucket folder with only a README emptied the table](bug-bucket-with-only-a-readme.md)
- [A month was taken for a minute](bug-capital-m.md)
- [A recovery parsed the whole catalog again after every lost race](bug-catalog-parsed-again.md)
- [A changed file went in beside its old self from another base](bug-changed-file-from-another-base.md)
- [`check` missed files that 0.2.0 took beside their merged export](bug-check-misses-exported-parts.md)
- [`check` missed a NaT in a file that had been written again](bug-check-misses-rewritten-nat.md)
- [Two checks against rounding refused sound queries](bug-checks-that-refused-too-much.md)
- [A rename or a chosen type was forgotten with its column](bug-choices-forgotten-with-the-column.md)
- [Renames and chosen partition types were lost with a table's last old file](bug-choices-lost-with-last-file.md)
- [OFFSET after parentheses ran before the LIMIT in them](bug-clauses-after-parentheses.md)
- [A lost expiry overruled a later tag](bug-clock-ordered-retention.md)
- [A wrong clock freed a dropped table](bug-clocks-freed-data.md)
- [Every command logged a revocation](bug-commands-log-revocations.md)
- [A commit was shown before its own time](bug-commit-shown-before-its-time.md)
- [A compaction carried hours past a sorted day's pieces](bug-compaction-passes-sorted-pieces.md)
- [`--delete-where` ignored the end of its condition](bug-condition-loses-its-tail.md)
- [`--delete-where` cut a time of nine digits](bug-condition-rounds-a-time.md)
- [A file that 0.2.0 had read otherwise came back, or doubled](bug-converted-file-not-known.md)
- [A copy of old bytes went in beside a correction with another name or load time](bug-copy-beside-any-correction.md)
- [The later files of a correction went to the table's end](bug-correction-in-several-files.md)
- [A correction lost its place](bug-correction-loses-place.md)
- [A correction went in beside its file under another spelling of the name](bug-correction-under-another-spelling.md)
- [A subquery on a correlated CTE failed, or saw other rows](bug-correlated-cte.md)
- [A correlated LIMIT lost the order of its input](bug-correlated-order.md)
- [A correlated ROLLUP lost the total of an outer row without matches](bug-correlated-totals.md)
- [CSV passed for whole after kill -9](bug-csv-after-kill.md)
- [A null and an empty text were the same in CSV of one column](bug-csv-null-and-empty.md)
- [A materialized CTE lost the table's order](bug-cte-row-order.md)
- [A host with peers and no origin went on serving a revoked host](bug-cut-off-host-serves-outcast.md)
- [A part of a merged file that lists no parts was doubled after a deletion](bug-cut-part-of-untold-file.md)
- [date(?) did not cut its text, and a lambda did](bug-cuts-in-lambdas-and-date.md)
- [Stalled clients and verify took the daemon past its memory limit](bug-daemon-passes-memory-limit.md)
- [A damaged excerpt cost all the chunks of its file](bug-damaged-excerpt-costs-chunks.md)
- [Days were miscounted where clocks change at midnight](bug-days-without-midnight.md)
- [A publish hung if its connection died behind a proxy](bug-dead-connection-behind-proxy.md)
- [The recipe for a dead machine spoilt that for a lost catalog](bug-dead-machine-recipe.md)
- [Decimals lost digits in silence](bug-decimals-lose-digits.md)
- [Deeply nested JSON crashed a query](bug-deep-json-crash.md)
- [Deeply nested JSON crashed a sync](bug-deep-metadata-json.md)
- [A deeply nested column hung a publish](bug-deep-nesting-hangs-publish.md)
- [`--delete-where` brought back a removed file that 0.2.0 had misread](bug-deletion-returns-misread-file.md)
- [A deleted row at the source moved its file to the table's end](bug-deletion-vector-moves-file.md)
- [A Delta log that was left over hid an Iceberg table](bug-delta-log-hides-iceberg.md)
- [`..` after a link led to another folder](bug-dots-after-a-link.md)
- [A macro drew anew from a view, and refused some sound draws](bug-draws-in-views.md)
- [A drop took a wrong clock's date just after an origin came back](bug-drop-dated-in-a-tie.md)
- [A second drop erased the record of an interrupted one](bug-drop-erases-record-of-another.md)
- [A returning version undid a drop for good, and had lost its files](bug-drop-undone-by-lost-undo.md)
- [A partner that was dropped for good held up a whole restore](bug-dropped-partner-blocks-restore.md)
- [A dropped table hid the view of its name from pins and tags](bug-dropped-table-hides-view.md)
- [A backup gave a dropped table the marks of the backup before](bug-dropped-table-loses-its-keep.md)
- [`expire --dry-run` said that it may have changed something](bug-dry-run-needs-witnesses.md)
- [The folder `p=` stayed null after its column had become text](bug-empty-folder-value-stays-null.md)
- [count(*) gave one row for two empty grouping sets](bug-empty-grouping-sets.md)
- [An empty hour kept a day from being replaced](bug-empty-hour-blocks-replacement.md)
- [An hour that is always empty stopped a nightly archive](bug-empty-hour-stops-archive.md)
- [An empty origin was shown as `ok`, with nothing missing](bug-empty-origin-shown-ok.md)
- [`sync` called a table damaged when a struct had lost its last field](bug-empty-struct-called-damage.md)
- [An empty value passed for the default](bug-empty-value-taken-for-default.md)
- [`--flag=` took the next word for its value](bug-empty-value-takes-next-word.md)
- [An S3 error without an XML element crashed the program](bug-empty-xml-error-crashes.md)
- [A month less a microsecond ended up to three days early](bug-end-of-month.md)
- [Long histories outgrew etcd and the reader of a backup](bug-entries-too-large.md)
- [A month was taken for 30 days, and 0.0 for -0.0](bug-equal-is-not-same.md)
- [Some functions confused equal values with same ones](bug-equal-values-in-sort-keys.md)
- [etcd kept a revoked origin's open connections](bug-etcd-keeps-revoked-connections.md)
- [`expire` could not make room on a disk with no byte left](bug-expiry-on-full-disks.md)
- [An export copied files that other readers misread](bug-export-copies-misread-types.md)
- [An export did not read as its version](bug-export-differs.md)
- [A copy took a corrected hour beside the old one](bug-export-doubles-corrected-hour.md)
- [An export forgot where its rows came from](bug-export-forgot-ancestors.md)
- [pyarrow could not read the export of a DuckDB file that was rewritten in part](bug-export-keeps-wide-differences.md)
- [Polars could not read an export whose files held JSON](bug-export-mixes-json.md)
- [An export gave a column of no type as integers, and failed on the longest names](bug-export-null-type-and-long-names.md)
- [Polars could not read its own categories in an export](bug-export-of-polars-categories.md)
- [An export that was published again lost or doubled rows](bug-export-published-again.md)
- [A folder replaced by its table's export made a version at every sync](bug-export-synced-again.md)
- [An export of an Iceberg table's copy was refused as an Iceberg table](bug-export-taken-for-iceberg.md)
- [A fetch that failed left its version in the pin](bug-failed-fetch-moves-pin.md)
- [Functions failed on rows that they were kept from, and TRY gave garbage](bug-failures-of-other-rows.md)
- [fill and a window function's own order were wrong](bug-fill-and-own-order.md)
- [FILTER did not keep a row from an aggregate's argument](bug-filter-guards-nothing.md)
- [A first `--sort-by` was refused if one file lacked the key](bug-first-sort-key-missing-from-a-file.md)
- [A host's first watch let an older answer out](bug-first-watch-lets-old-answer-out.md)
- [A query that fits was refused, and should have waited](bug-fits-but-refused.md)
- [An IntFlag parameter raised RecursionError](bug-flag-parameter.md)
- [Times in a macro's default or a PIVOT list lost their zone and digits](bug-folded-literals.md)
- [A folder's value was pruned after its column widened to DOUBLE](bug-folder-float-widened.md)
- [A synced folder's table kept a column after its last file had gone](bug-folder-keeps-column.md)
- [`--remove` took out only a part of a partition](bug-folder-removed-in-part.md)
- [A window frame far ahead had every row](bug-frame-overflow.md)
- [A publish failed if the head that it had read expired](bug-freed-head-fails-publish.md)
- [A full origin refused queries of a time, and could not remove a tag](bug-full-origin-refuses-times-and-tags.md)
- [GROUP BY ALL took a random key for a constant](bug-group-by-all-with-chance.md)
- [Groups and columns were bound to the wrong items](bug-groups-and-select-list.md)
- [One bad byte lost every table as a lone origin became a tier](bug-growth-ignored-catalog.md)
- [A guarded correction was refused for another hour's old file](bug-guarded-correction-after-resort.md)
- [Spark's LZ4 pages of over 256 KiB were refused as corrupt](bug-hadoop-lz4-pieces.md)
- [A sync took half a copy for its source](bug-half-a-copy-taken-over.md)
- [`HAVING` applied a key's expression twice](bug-having-applies-key-twice.md)
- [A host could not start on a full disk](bug-host-cannot-start-on-full-disk.md)
- [An Iceberg default read as null in a file with none of today's columns](bug-iceberg-default-lost.md)
- [Iceberg's name mapping was matched without regard to case](bug-iceberg-mapping-case.md)
- [An origin cut an idle connection after 20 seconds](bug-idle-connection-cut.md)
- [An index that copied a column of another dtype was refused](bug-index-of-another-dtype-was-refused.md)
- [Python got a real time for an infinite one](bug-infinite-time-in-python.md)
- [Parameters and users' tables were changed on their way in](bug-inputs-changed.md)
- [least and greatest chose the wrong interval](bug-interval-sort-keys.md)
- [JSON numbers with a fraction lost digits](bug-json-digits.md)
- [`--keep-last` counted the versions of a table that was gone](bug-keep-last-counted-dropped.md)
- [Three fixes refused what 0.2.0 answered](bug-keys-and-halves-refused.md)
- [A large OFFSET ran out of memory](bug-large-offset.md)
- [A late request of one backup could harm a later one](bug-late-delete-in-bucket.md)
- [A late or failed request changed newer data](bug-late-requests.md)
- [A table that both sides had dropped came back](bug-later-change-revives-versions.md)
- [A lateral ASOF join gave every earlier row](bug-lateral-asof-join.md)
- [lead wrote past the end of a vector](bug-lead-writes-past-its-vector.md)
- [A failed publish's chunks, and a dropped table's results, stayed on hosts](bug-leftovers-on-hosts.md)
- [What earlier queries had left in a worker refused one that fits](bug-leftovers-refuse-a-query.md)
- [Lists in two levels were misread or refused](bug-legacy-lists.md)
- [A backup by a certificate for one table could restore half of a commit](bug-limited-backup-half-a-commit.md)
- [A link in a synced folder doubled rows](bug-link-doubles-synced-rows.md)
- [After a null list, ALL and ANY took later lists for null](bug-list-after-null.md)
- [A waiting list went into other columns after a rollback or `--replace-all`](bug-list-misses-passed-name.md)
- [list_select crashed on empty lists](bug-list-select.md)
- [A file that moved during a listing was lost or doubled](bug-listing-not-whole.md)
- [Lists lost their zone in pandas, and a column with a missing text was no parameter](bug-lists-between-pandas-and-the-host.md)
- [A time from the log named the version before](bug-log-time-names-earlier-version.md)
- [Logins that differed only in case shared pins](bug-logins-share-pins.md)
- [A tier counted a running lone origin as a member](bug-lone-origin-as-member.md)
- [A publish to a lone origin with a hung disk waited for half an hour](bug-lone-origin-hung-disk.md)
- [Some queries with a long IN list failed as engine_bug](bug-long-in-lists.md)
- [Long texts among short ones took gigabytes](bug-long-texts-among-short.md)
- [Latest queries were refused while etcd's leader had a lossy link](bug-lossy-leader.md)
- [A lost commit's files were freed as abandoned](bug-lost-commit-swept.md)
- [Publishing a lost file again mended nothing if 0.2.0 had read it otherwise](bug-lost-misread-file-not-mended.md)
- [Another writer's lowest time passed for pandas' NaT](bug-lowest-time-taken-for-nat.md)
- [A macro's argument bound to a column inside the macro](bug-macro-arguments.md)
- [A macro's CTE and a table of the same name were taken for each other](bug-macro-cte-captures-table.md)
- [A map's key was looked up with text cut to a date](bug-map-keys-cut.md)
- [A map whose key and value share a field's name was refused](bug-map-of-structs.md)
- [The mean of intervals was too large](bug-mean-of-intervals.md)
- [A merged empty hour stopped `--delete-where` from replacing its day](bug-merged-empty-hour-blocks-replacement.md)
- [Files that sync read again gave their values to another column](bug-merged-files-change-column.md)
- [A file that 0.2.0 misread was not known once it had been mended](bug-misread-files-after-mending.md)
- [One table's missing records stopped listings and joins](bug-missing-records-stopped-listing.md)
- [One table's missing records stopped the tier](bug-missing-records-stopped-tier.md)
- [The kurtosis of ordinary prices was nonsense](bug-moments-of-prices.md)
- [More functions ignored a collation](bug-more-collations-ignored.md)
- [A file that was moved in a synced folder gave its values to another column](bug-moved-file-changes-column.md)
- [A removed file stopped a job once its folder had moved](bug-moved-folder-stops-job.md)
- [A filter on random() changed the rows that it kept](bug-moved-random-filters.md)
- [A named file lost its folder's value](bug-named-file-loses-folder.md)
- [Constants, lambdas and REPLACE met the wrong column](bug-names-and-constants-in-keys.md)
- [Five names and quoted numbers meant something else](bug-names-and-quoted-numbers.md)
- [The names of a built-in function's arguments were ignored](bug-names-of-arguments-ignored.md)
- [Local nanoseconds were compared with instants by the wall clock](bug-nanoseconds-by-the-wall-clock.md)
- [A time inside a struct reached pandas as an integer](bug-nested-time-as-integer.md)
- [A `WITH` inside a CTE was applied twice](bug-nested-with-applied-twice.md)
- [A new day with a late row went to the table's start](bug-new-day-goes-first.md)
- [A new day took the old one's place, with late rows or an expiry column](bug-new-day-with-expiry-or-late-rows.md)
- [A drop could not be undone through an origin of 0.2.0](bug-new-drop-stalls-old-origins.md)
- [Two partitions were taken for one](bug-null-and-empty-folders.md)
- [pyarrow could not read Parquet output that had a null array](bug-null-array-in-parquet.md)
- [A number that was read again stayed unknown offline](bug-number-forgotten.md)
- [An offline host evicted for a spill](bug-offline-spill-evicts.md)
- [An old accept-history covered a later loss](bug-old-acceptance.md)
- [An answer waited for room after its last look at the floor](bug-old-answer-waits-for-room.md)
- [Undoing an old correction beside a new day left neither file](bug-old-correction-undone-leaves-gap.md)
- [An export by 0.2.0 doubled the partitions whose values it had taken in](bug-old-export-doubles-partitions.md)
- [A pin of 0.1.2 could show half of a commit](bug-old-pin-torn.md)
- [Four more ways for a command's folder to bring old rows back](bug-old-rows-return-from-the-folder.md)
- [An old snapshot of etcd ruined a restored table](bug-old-snapshot-after-restore.md)
- [Some zones were an hour off since the autumn of 2026](bug-old-zone-rules.md)
- [One bad bit or sector stopped a host, or a query, for good](bug-one-bad-bit-stops-host.md)
- [One bad copy of three failed backups and exports](bug-one-bad-copy-fails-backup.md)
- [One wrong clock settled tomorrow, or ended a grace](bug-one-clock-alone.md)
- [One flag decided for every file](bug-one-flag-for-all-files.md)
- [An origin that reached no other origin failed publishes](bug-origin-cut-from-origins.md)
- [One origin's dead or hung disk stopped everyone](bug-origin-with-sick-disk.md)
- [Publishes failed just after origins or etcd had come back](bug-origins-just-back.md)
- [Outer ASOF and range joins turned values into nulls](bug-outer-join-stale-nulls.md)
- [A query was refused behind its own host's long reads](bug-overloaded-by-own-reads.md)
- [An answer started from an old version after a newer one had ended](bug-overtaken-before-first-byte.md)
- [An overwritten partition kept files that were named from within it](bug-overwrite-misses-deeper-names.md)
- [Some sound files could not be sorted, thinned or exported](bug-pages-that-arrow-refuses.md)
- [pandas' NaT, Timestamp.min and Timestamp.max were misread](bug-pandas-marks-of-time.md)
- [Parallel scans passed the fetch limit](bug-parallel-scans-pass-fetch-limit.md)
- [Some files of a rewrite passed for all the rows of its inputs](bug-part-of-export-stands-for-all.md)
- [One query left partials that lacked groups](bug-partials-lose-groups.md)
- [A restore put half of a commit beside an earlier table of its partner's name](bug-partner-is-a-namesake.md)
- [A macro drew its random argument anew for each use](bug-pasted-draws.md)
- [Another table's trouble moved a pin to an older version](bug-pin-falls-back-for-another.md)
- [A pinned rows_since gave no rows in place of a refusal](bug-pin-falls-back-on-its-mark.md)
- [A query that ran out of memory was answered from a pin's older version](bug-pin-falls-back-on-memory.md)
- [A pin went on reading a discarded history after a new fetch](bug-pin-keeps-discarded-history.md)
- [A small pin could fill the disk budget for good](bug-pin-keeps-every-copy.md)
- [A pin that exited 0 did not work offline](bug-pin-loses-metadata.md)
- [A pin could have a name that reads as a version](bug-pin-named-like-a-version.md)
- [A pin outlasted its chunks](bug-pin-not-refilled.md)
- [A pin's name came to mean a version that a fetch only compared with](bug-pin-takes-compared-versions.md)
- [A join with a pin waited twice, and a pin did not learn of later tags](bug-pin-waits-twice.md)
- [A pin of a dropped table cost every other table its kept results](bug-pinned-drop-erases-results.md)
- [A pinned maximum was refused offline](bug-pinned-maximum-refused.md)
- [A pin named `week` moved the pin `Week`](bug-pins-differ-in-case.md)
- [PIVOT dropped a FILTER, and mixed up columns of one name](bug-pivot-filter-and-names.md)
- [A PIVOT searched its list for each row](bug-pivot-searched-its-list.md)
- [A value that a PIVOT listed twice counted only in its first column](bug-pivot-value-twice.md)
- [Files lost their places after a re-sort, or in a rewrite of several days](bug-places-after-a-re-sort.md)
- [`cluster plan` let two nodes listen on one port](bug-plan-port-twice.md)
- [A date filter for Polars lost rows](bug-polars-zone-rules.md)
- [A pool's method that was kept in a variable left the snapshot](bug-pool-method-looked-up-early.md)
- [On the port, random() was drawn twice](bug-postgres-draws-twice.md)
- [On the port, JSON's arrows bound too loosely](bug-postgres-json-arrows.md)
- [The PostgreSQL port's limits and codes differed from the manual](bug-postgres-limits-and-codes.md)
- [The port gave a merged column the wrong type, a twin another name, and a percentile the wrong row](bug-postgres-merged-columns.md)
- [On the PostgreSQL port, NaN had no quotes in JSON](bug-postgres-nan-in-json.md)
- [A RANGE of days or months differed from PostgreSQL's](bug-postgres-range-frames.md)
- [Six more values differed on PostgreSQL's port](bug-postgres-rare-spellings.md)
- [Rarer differences from PostgreSQL](bug-postgres-rarer-differences.md)
- [Names and stars meant other columns on the PostgreSQL port](bug-postgres-scopes.md)
- [A transaction's first query ignored cancels and timeouts](bug-postgres-snapshot-wait.md)
- [On the port, a star went wrong beside macros and ASOF joins](bug-postgres-stars-beside-additions.md)
- [The port mistook `a_1`, and the type of a correlated USING](bug-postgres-twins-and-sides.md)
- [Some values had other types on the PostgreSQL port](bug-postgres-types.md)
- [A prepared statement kept its old column names](bug-prepared-column-names.md)
- [A product of two quantiles of fine decimals overflowed](bug-product-of-quantiles.md)
- [Some lateral queries with CTEs failed as engine_bug](bug-projection-maps.md)
- [Any publish overruled a `keep` or a drop that was away with a forgotten origin](bug-publish-overrules-lost-keep.md)
- [Publishing a damaged file again mended nothing](bug-publishing-again-mends-nothing.md)
- [Some NumPy and pandas values arrived changed](bug-python-rare-values-changed.md)
- [Work inside a Python snapshot read another version](bug-python-snapshot-scope.md)
- [A quantile's `DESC` was ignored in three places](bug-quantiles-not-from-the-top.md)
- [A query could wait for its metadata for ever](bug-query-waits-for-metadata.md)
- [A query waited for the room that its own spill had](bug-query-waits-for-own-spill.md)
- [Values went to the wrong `?`](bug-question-marks-out-of-order.md)
- [The list of an hour that changed nothing was taken beside a fresh one](bug-quiet-hours-list.md)
- [A range join ignored zero bytes at the end of text](bug-range-join-with-nul.md)
- [On a full disk, a refused query made a pin unreadable](bug-refusal-breaks-pin-on-full-disk.md)
- [A refused query evicted what was held](bug-refusal-evicts.md)
- [Two refusals did not name their cause](bug-refusals-hid-their-cause.md)
- [A lost commit's files were freed because a rejected version had its number](bug-rejected-by-number.md)
- [A relativedelta lost its day of the month](bug-relativedelta-lost-its-anchor.md)
- [Of two doubles, `check` kept the one with the erased rows](bug-remedy-keeps-erased-double.md)
- [Of two re-sorted doubles, `check` kept the one with the erased rows](bug-remedy-keeps-sorted-double.md)
- [The remedy that `check` printed could lose a day, or bring deleted rows back](bug-remedy-of-check-loses-a-day.md)
- [A folder's replacement was left out, and its removal applied](bug-removal-without-its-replacement.md)
- [A list of removals took another file for a name that ends in a blank](bug-remove-list-trims-a-name.md)
- [A file that was removed from a copy came back with the next export](bug-removed-file-returns-by-export.md)
- [A removed file went straight back in from its folder](bug-removed-file-stays.md)
- [Rows that a command removed came back from its folder under other names](bug-removed-rows-return-from-folder.md)
- [A rename over two files was not refused](bug-rename-over-two-files.md)
- [Renamed folders doubled a table](bug-renamed-folders-double.md)
- [A busy host went on using its old certificate](bug-renewed-certificate-unused.md)
- [Erased files came back after a table was replaced by its export](bug-replace-all-forgets-erasures.md)
- [`* REPLACE` over a join left out another table's column](bug-replace-loses-a-column.md)
- [A query that started again was refused for twice its size](bug-rerun-counts-fetch-twice.md)
- [A query that fits alone was refused beside others](bug-rerun-crowded-out-again.md)
- [A verdict on one table forced lost files on another](bug-resolve-forces-lost-files.md)
- [A verdict brought back versions whose files were gone](bug-resolve-revives-freed-version.md)
- [`resolve` chose a history whose files were gone](bug-resolve-to-freed-history.md)
- [`resolve` could not choose the side without a new table](bug-resolve-without-a-table.md)
- [A job could not replace an unchanged file that had been re-sorted](bug-resorted-file-stops-job.md)
- [A member of etcd that had restarted was shown as down](bug-restarted-member-shown-down.md)
- [A table that a verdict had given up could not be restored](bug-restore-after-verdict.md)
- [A restore did not mend a tier that had expired versions, and gave advice that failed](bug-restore-does-not-mend.md)
- [An origin of 0.1.2 showed a part of a restore](bug-restore-during-upgrade.md)
- [A restore forgot joint commits, retries and which table an id belonged to](bug-restore-forgot-state.md)
- [A restore did not put back the files of a tagged version](bug-restore-mends-only-latest.md)
- [A restore of many tags could never be confirmed](bug-restore-not-confirmed.md)
- [A restore exited 0 and restored nothing](bug-restore-said-done.md)
- [Restored files outlasted an expiry or a drop by a week](bug-restored-files-not-freed.md)
- [Some results lost values in Python and JSON](bug-results-changed-in-clients.md)
- [An import resumed with 0.2.0's reading of its files](bug-resumes-old-misreading.md)
- [One of three origins dropped its copies as it retired](bug-retirement-drops-third-copy.md)
- [A retried drop took the table that a job had made since](bug-retried-drop-takes-next-table.md)
- [A retried rollback landed twice](bug-retried-rollback-lands-twice.md)
- [A retried undo advised a rollback that lost an hour](bug-retried-undo-advises-rollback.md)
- [A retried undo took a later drop](bug-retried-undo-takes-later-drop.md)
- [A retry misjudged what later commits had done](bug-retry-and-later-commits.md)
- [The retry of a deletion that also dropped or renamed its column failed](bug-retry-of-deletion-with-column-edit.md)
- [A retry was refused after a compaction and any deletion](bug-retry-refused-for-other-deletion.md)
- [A retry undid a correction](bug-retry-undoes-correction.md)
- [A returning origin showed half a commit, undid a drop, or lost its commits](bug-returning-histories.md)
- [Two joins damaged the vectors that they reused](bug-reused-vectors.md)
- [A frame that ends before it starts had a negative count](bug-reversed-frames.md)
- [A revoked origin still got new files, and vouched for the latest](bug-revoked-origin-trusted.md)
- [A rewrite undid the rollback of a dropped column, or a folder's new type](bug-rewrite-undoes-column-remedy.md)
- [A rewritten file was left out, though its rows were gone](bug-rewritten-input-left-out.md)
- [A copy by exports kept a correction that its source had rolled back](bug-rolled-back-correction-in-copy.md)
- [A deletion that was rolled back stayed in a copy by exports](bug-rolled-back-deletion-missing-from-copy.md)
- [`rows_since` missed a row that a Delta RESTORE brought back](bug-rows-since-after-delta-restore.md)
- [rows_since a dropped table failed unless the new rows were held](bug-rows-since-dropped-table.md)
- [rows_since missed rows that a rollback restored](bug-rows-since-misses-restored-rows.md)
- [rows_since reported an expiry as a loss](bug-rows-since-not-here.md)
- [`rows_since` repeated whole files after a rollback past a merge](bug-rows-since-repeats-merged-neighbours.md)
- [A second drop exited 0 without its longer grace](bug-second-drop-keeps-shorter-grace.md)
- [The second of two equal exported files was left out](bug-second-equal-export-left-out.md)
- [A second `head` of a lazy Polars frame replaced the first](bug-second-head-replaces-the-first.md)
- [A second restore showed half of a commit](bug-second-restore-half-commit.md)
- [Files below `sym=A/raw` and `sym=B/raw` lost their symbols](bug-second-value-above-is-lost.md)
- [A command whose version had returned was taken for its own retry](bug-seen-marks-lost-in-merge.md)
- [One empty series of zoned times emptied the next ones](bug-series-of-instants.md)
- [A query of many scans had no room beside its own fills](bug-series-refuses-itself.md)
- [Some forms of SHOW left out views](bug-show-without-views.md)
- [Sick disks held up backups, sweeps and an upgraded origin](bug-sick-disks-block-reads.md)
- [Rows that a filter skipped changed those that it kept](bug-skipped-rows.md)
- [A slow origin made a tag or a number give another version](bug-slow-origin-changes-name.md)
- [A slow query undid `accept-history`](bug-slow-query-undoes-acceptance.md)
- [Small gaps: ASOF limits, a function's name, eras and percentiles](bug-small-gaps-in-sql.md)
- [Polars' threads and an early process left the snapshot](bug-snapshot-misses-foreign-threads.md)
- [Some files of a whole export hid or doubled rows](bug-some-files-of-an-export.md)
- [A sort key that the source renamed or dropped broke a sync](bug-sort-key-changed-at-source.md)
- [Any local user could read a sort's spilled values](bug-sort-spill-readable.md)
- [`--sort-by` refused a file whose footer counts no rows](bug-sort-trusts-row-total.md)
- [A sorted aggregate of many groups did not fit, and crashed its worker](bug-sorted-aggregates-do-not-fit.md)
- [Spark 4.0's variants came as two blobs](bug-spark-40-variants.md)
- [A spill counted twice against the disk](bug-spill-counted-twice.md)
- [One damaged block of a spill changed a sum](bug-spill-damage.md)
- [A spill took the host past its disk budget](bug-spill-passes-budget.md)
- [A power cut could leave a failed publish's files on a host](bug-spread-list-after-its-files.md)
- [A staged deletion took other rows once a column's name had passed on](bug-staged-option-meets-another-column.md)
- [A staged list lost or outlived its options](bug-staged-options-lost.md)
- [A waiting list gave a dropped column's values to its successor](bug-staged-values-in-new-column.md)
- [An Iceberg hint that was one commit behind was believed](bug-stale-iceberg-hint.md)
- [Latest queries were refused while etcd stalled and an origin was down](bug-stall-with-an-origin-down.md)
- [`cluster status` still listed an origin that `recover --without` had dropped](bug-status-after-recover.md)
- [cluster status named tables to any certificate](bug-status-names-tables.md)
- [Clients that never stopped reading were refused](bug-steady-readers-refused.md)
- [A streamed slice of two lazy frames ran to the end](bug-streamed-slice-ran-to-the-end.md)
- [Small faults that sweeps of the engine found](bug-sweeps-of-the-engine.md)
- [Sync stopped for good after 1,000 merges of one file](bug-sync-after-many-merges.md)
- [A sync turned a column to null when the source narrowed it again](bug-sync-empties-narrowed-column.md)
- [A synced folder kept the files that 0.2.0 had misread](bug-sync-keeps-misread-files.md)
- [A sync lost the values of folders at or above its source](bug-sync-loses-folder-value.md)
- [A sync put merged files back in the source's order](bug-sync-reorders-merged-files.md)
- [A tag's name blocked a restore](bug-tag-blocks-restore.md)
- [A pin that was named like a tag of one table showed half of a commit](bug-tag-named-pin-torn.md)
- [A pin kept what a tag had meant in a discarded history](bug-tag-outlives-its-history.md)
- [A change was taken for already done](bug-taken-for-done.md)
- [A test ran three commands inside the head check's five seconds](bug-test-raced-head-check.md)
- [Tests took each other's ports](bug-tests-took-each-others-ports.md)
- [Text was cut to the date or time that it was compared with](bug-text-cut-in-comparisons.md)
- [A file with three damaged copies was never mended](bug-three-damaged-copies.md)
- [A query of a time before a drop read the view that took the table's name](bug-time-before-drop-reads-view.md)
- [With a short timeout, a pin was never answered while the origins were silent](bug-timeout-hides-silence.md)
- [A correlated aggregate of no rows lost its row](bug-totals-of-no-rows.md)
- [Hosts were refused while others held the origins' turns](bug-turns-held-for-long.md)
- [Calls were taken for their twins, and `PIVOT` read another CTE](bug-twins-and-scopes.md)
- [An origin on a new etcd offered an old version](bug-two-catalogs.md)
- [Two lone origins passed for one tier](bug-two-lone-origins.md)
- [Two tests did not always stage their fault](bug-two-tests-missed-their-fault.md)
- [The retry of an interrupted `drop --undo` undid an earlier drop too](bug-undo-retried.md)
- [Undoing a correction from a folder left neither file](bug-undone-correction-leaves-gap.md)
- [Undoing merged corrections, or one by a deletion, emptied the table](bug-undone-merged-corrections.md)
- [lag and POSITIONAL JOIN went wrong after a short batch](bug-uneven-batches.md)
- [A filtered pandas frame gained a column](bug-unnamed-index-became-a-column.md)
- [`UNPIVOT` left out rows that were partly null, and failed over a full join](bug-unpivot-loses-rows.md)
- [A log that could not be examined was taken for none](bug-unreadable-log-is-no-log.md)
- [Several of the engine's shortcuts changed answers](bug-unsound-shortcuts.md)
- [A folder doubled a merged file of 0.2.0's export, in a table without times](bug-untold-merge-without-times.md)
- [A used id swallowed another change](bug-used-id-swallows-change.md)
- [`backup --verify` mended a file under a name that the restore did not read](bug-verify-mends-other-name.md)
- [Setting the clock back lengthened timeouts](bug-waits-on-wall-clock.md)
- [`sync --watch` sometimes died of SIGTERM in place of exiting 0](bug-watch-dies-of-sigterm.md)
- [A watch renamed columns at every round](bug-watch-renames-again.md)
- [`sync --watch` reported a standing fault again and again](bug-watch-repeats-fault.md)
- [Wide spaces changed a query's text and operators](bug-wide-spaces.md)
- [A compaction changed a folder's value in a column that 0.2.0 had widened](bug-widened-folder-value-changes.md)
- [A window without times kept its old day](bug-window-after-a-backfill.md)
- [A window on two random values had four partitions](bug-window-drawn-keys.md)
- [OVER () failed now and then](bug-window-empty-input.md)
- [A window kept a corrected file, and a job stopped after an expiry](bug-window-keeps-corrected-file.md)
- [A window kept its old day on a quiet night, or after a correction](bug-window-keeps-day-on-quiet-night.md)
- [A window kept the partition that it removed](bug-window-keeps-removed-folder.md)
- [A window gave rows the sum of another partition](bug-window-of-another-partition.md)
- [A window kept its old day when folder numbers wrapped, or its folder had no number](bug-window-with-wrapping-numbers.md)
- [A window without keys went by its neighbour's order](bug-window-without-keys.md)
- [Workers together passed the memory limit](bug-workers-pass-memory-limit.md)
- [A writer's temporary file could fail a folder's publish](bug-working-copy-fails-a-publish.md)
- [A working file without an extension failed its folder's publish](bug-working-file-fails-publish.md)
- [A join gave rows the arrays of other rows](bug-wrong-arrays.md)
- [Some text became the wrong number or time](bug-wrong-casts.md)
- [Lambdas and lists read the wrong values](bug-wrong-lists.md)
- [Quantiles, rounding and sums were wrong at their edges](bug-wrong-numbers.md)
- [A zone in one row's text applied to the next rows](bug-zone-outlives-its-row.md)
- [Arithmetic on zoned times was off by an hour or by days](bug-zoned-arithmetic.md)

## Runs

These files keep earlier measurements in full, with their commits, targets and misses.

- [The fixes since 0.2.0 against it](runs/against-4b03eac.md)
- [0.2.0 and f2a52a7 against the release c472ea5, with the targets](runs/against-c472ea5.md)
- [Herds on one machine](runs/herds.md)
- [The release 9f30f78 on separate machines](runs/leases-on-a-fleet.md)
- [One host](runs/one-host.md)
- [The mirror, and the power-cut simulator](runs/mirror.md)
- [Origins](runs/origins.md)
- [Publishing, sorting and syncing](runs/publishing.md)
- [The checks of release 0.3.0](runs/release-checks.md)
