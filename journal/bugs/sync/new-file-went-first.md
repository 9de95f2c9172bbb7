# A new file took the place of one that changed or left

An independent tester (a model) found it. An ASOF join gave 2, where a table that was synced more often gave 3. A sync's
files were placed by their times alone, as those of a correction are, and a late quote overlaps old files.

We first put every file with a new name last, and undid that. A second tester (a model) showed that it moved old rows behind
newer ones whenever they got another name, as when Delta rewrites a file for a deletion, or a folder's open file is closed.

Times now choose only among the files whose rows a new one may have. In Delta and Iceberg, the commits since the last sync
give those, through any chain of deletions and rewrites. What an append added has none, and goes last. A folder records
nothing, so we take the file with the same bytes, or else those that no unchanged file parts it from in the order of names.
Then it passes no file that a first sync would put before it. The rule for a closed file stays as it was, since
`current.parquet` is no neighbour of `h09.parquet`.

If the source has lost those commits, times alone still decide. A file that merges old rows with unseen ones has no right place.
The cost is one reading of the commits in a sync that both removes and adds, which `rows_since` mostly needed already.

Tests: the last five in tests/e2e/sync/test_sync_order.py.
