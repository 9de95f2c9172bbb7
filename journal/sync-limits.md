# What a sync can't know

Three results of `sync` were listed as wrong. Each is now the stated behaviour, with a test.

## A folder whose files a table elsewhere has taken in

Iceberg's `add_files` lists a folder's files in a table at another address, and a later deletion there changes only that table's
metadata. The folder keeps every name, byte and time, which `test_sync_unknowable.py` checks. So a sync gets the same input with and
without that table, and can't answer differently. Several tables may even have taken in the same files, and deleted different rows.
Refusing would mean refusing every plain folder. The sync of a folder gives its files, and the sync of the table gives its rows.

## A Delta log that has lost its commits

Delta deletes old commits once a checkpoint has their effect, and the rows of a checkpoint have no order. Take two files that were
written in one order and committed in the other. After the clean-up, that table is byte for byte the one whose files were committed
as they were written. No reader can give both their order. The rows are all there, and Delta itself promises no order.

Refusing was considered, but by default every table older than 30 days is such a table. So a sync goes by what is left: each file's
commit where the table has row tracking, then its time of writing, then its name. We had thought that a checkpoint never records the
commit, and overlooked row tracking.

## `rows_since` and synced deletions

`rows_since` gives the rows that were added, and never one that went, whatever took it out. It changes no row or value, and
`changes_since` gives the deletions. Failing after a synced deletion would stop every poller of new rows, which sends the same SQL as
one that hoped to hear of deletions.
