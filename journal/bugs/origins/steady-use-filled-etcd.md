# Steady use filled etcd

**Found** by an independent tester (a model). On scale models, etcd raised its NOSPACE alarm in three ways, and every
publish then failed until an operator acted.

| Use | Cause | Fix |
|---|---|---|
| Over about 150 commits a second | etcd compacted by the hour, and so held two hours of writes | Origins compact it whenever it has grown by 32 MB, or an eighth of its quota |
| One writer on a table with a long history | The entry listed up to 2,000 spared versions, and each commit writes it twice | `Change::Set()` writes more than 16 as runs |
| A tier of one or two | Its records were never trimmed, since etcd stood in for a third ledger | Every tier trims. A tier of one copies its records to `catalog.db`. |

**Not chosen.** We first meant to change etcd's flags. But its compaction by revisions runs only every five minutes, and
a shorter period only raises the rate that fills it. Either needs every installed member restarted. Origins already ask
each member for its size every second, so going by that needs no new flag. Simply trimming a tier of one would have made
one damaged ledger cost every table with over 64 versions.

Our first version also trimmed a lone origin's catalog, which the deleted test of the tier's size had spared too. A test
of old backups showed it before any release, and `ALoneOriginsCatalogRebuildsALedgerOfAnyLength` now holds it.

**Cost.** A read of several pages that a compaction overtakes starts again. A tier of one writes each record twice, with
up to four more syncs a second for each busy table. If its ledger is damaged in a crash that comes within a moment of
over 64 commits, etcd must be emptied. A tier of two no longer outlives the loss of both ledgers.

**A long run.** Three origins with two threads each, and etcd with the shipped flags, took 116,069 commits in 61 minutes
from two writers, with no error. That is 32 a second, on about two cores of a shared machine, and far from its highest
rate. One table had 1,814 earlier versions, and both kept versions for a minute. etcd's file reached 33.6 MB after eight
minutes, and was 34.0 MB at the end. That table's entry stayed at about 230 bytes.

A second run had default settings, and as many commits as three shared cores took: 188,000 writes to etcd in 69 minutes, with no
error. That is 45 a second, and 71 in the best minute. Two writers fed a live table with 2,514 earlier versions, which kept
versions for ten minutes from the fifth minute on. Four clients committed empty versions to other tables without a pause.

| Minute | 1 | 3 | 5 | 10 | 20 | 40 | 69 |
|---|---|---|---|---|---|---|---|
| etcd's file, in MB | 11.1 | 25.9 | 33.6 | 33.7 | 34.3 | 34.3 | 34.3 |

**Left.** Tags, and receipts of commands with an `--id` that made no version, still take 400 bytes each for good.
`LacunaCatalogFilling` fires at half of the quota.

**Test.** tests/e2e/origin/test_etcd_size.py.
