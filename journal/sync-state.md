# What a synced table must remember

## The problem

Sync was right on 930 of 932 public tables, each synced once. The faults were in tables that *followed* a source:

- A Delta table whose log was missing for a moment was taken for a folder, deleted rows and all. Any source could
  replace any table's rows.
- A restored column read as null, a dropped one came back when the source renamed it, a changed name mapping and a file
  that was added again kept their old values, and with column mapping turned off every sync copied everything.
- `rows_since` gave a whole compacted partition as new.

The second group has one root. A table holds each file as it was *read under the schema of that day*, and keeps it if it
guesses that today's schema would read it alike. The guess went by ids: "an id above all that we have seen is new, so no
file has it". That is false for a column that was dropped before the first sync, and says nothing of names.

## Deciding whether a copied file still serves

| Option | Why not |
|---|---|
| More rules about ids, such as Delta's `maxColumnId` | It mends one case. A table without ids has none, and a name mapping changes no id. |
| Copy everything whenever the schema changes | Right, but an added column would cost 40 TB |
| Read every footer at the source whenever the schema changes | 37,500 requests, and a rename would need files that a sync never needed before |
| Keep each file's stored fields in its note | Exact for each file, but the schemas of a table's files differ little, and notes would grow |
| **Keep the union of the fields that the files store, and the last schema** | Chosen. It has one entry for each column that was ever stored. |

Each sync asks, for each stored field, which column took it before and which takes it now, with the very function that
mending uses. If no answer has changed, the files serve, by induction from the day that they were copied. So nothing is
guessed. All else that the source says of a file is in its note: its size, its partition values by column, and when it
was added.

If an answer has changed, all files are read again. One that comes out with the same id stays, provided that the table
reads its columns under those names. We first thought that an equal id was enough. It is not: after a name mapping has
moved `a` to a new column, the copy has the same bytes, but the table gives its old file's `a` to the old column.

An interrupted run's copies are not fetched again, so nothing has seen their fields. Their footers are read before the
commit. A second local log would have saved those requests, but it could be lost apart from the first.

The first format of the record can't show which tables it got wrong: a file that was added again differs only in its
bytes. So such a table is read once in full. That costs the download, but no upload, and sound files keep their place
and stay cached on hosts.

## Types

The table's type is now the schema's, and no file can widen it. What a host can widen as it reads is left alone, so
`int` to `long` copies nothing. The rest is converted by mending: dates to timestamps, bytes to text, integers that were
stored wider than declared. Teaching hosts to read a date as a timestamp would have saved that copy, but hosts of the
last release would have pruned by bounds in the wrong unit.

For a partition time without an offset, we considered trusting `engineInfo`, since delta-rs writes UTC. A checkpoint
drops it, so the answer would have depended on when the sync ran. The user names the zone, and the table keeps it.

## Which source is it?

Delta and Iceberg have ids. A folder has only a path, which changes with a mount. Names alone would not do, since any
two folders have a `part-0.parquet`. One equal file is too weak, and all of them too strong for a rolling window that
moved. So a new path must have half of the table's files, byte for byte. Names are counted first, so that a wrong
source is usually refused before anything is read.

At first a folder could also adopt a table that `publish` had filled, if it had all of the table's files, since no row
would leave. That was wrong twice. Files that `--remove` or `--delete-where` had taken out whole are not among the
table's, so their rows came back. And the adoption lasts: a publisher's folder is often a spool, and the next sync
removed every hour that had been cleared from it. Such a table now always needs `--take-over`.

## Rows that the source has rewritten

Lacuna's own compactions are known from the name index, where one file absorbs others. A source's can't be put that way:
many files become many, and neither format says which went where. So a version notes its rewrite's inputs and outputs
as two sets, found from the commits since the last sync. `rows_since` drops the outputs if all inputs are old, keeps them
if all are new, and otherwise exchanges them for the new inputs, from the version before. A file that is copied again only
because Lacuna had merged it with one that leaves is noted too, as its own input, and is as old as it was.

If the source appends and compacts between two syncs, no file ever had just the new rows, and `rows_since` fails as
`rows_mixed`. Making a version of the snapshot before the compaction would mend that, at the price of copying those rows
twice. It is untried.

## The test

`test_sync_sequences.py` changes a source at random, and compares a table that follows it, skipping some snapshots and
being compacted and rolled back, with a new table and with deltalake or pyiceberg. With 8 seeds of 24 steps for each
kind, the last release failed 3 of the mapped Delta tables, 2 of the Iceberg tables, and none of those that deltalake
wrote itself. That is why the tests with real writers had seen nothing.

## Left open

The notes of files that have left stay in the index until all files are replaced.
