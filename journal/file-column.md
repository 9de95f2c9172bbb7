# The name of a row's file, in SQL

## Problem

A symbol is often only in a file's path, in a plain folder such as `AAA.SIM/`. No query could read it, and after a compaction
not even `lacuna files` told whose a row was.

## The name

DuckDB calls it `filename`. But a hidden column takes part in name resolution, so a join with a table that has its own
`filename` would become ambiguous, and a subquery's `filename` would stop meaning the outer one. Spark with Iceberg and
ClickHouse call it `_file`, which few tables have. It is a virtual column of the scan, so `*` leaves it out by itself.

## Where the names come from

A file's entry has its name. A merged file's footer has listed its parts since corrections needed that, but hosts keep only
excerpts of footers, and no outline vouches for the list.

| Option | Outcome |
|---|---|
| Store a column with the name | Every chunk list changes, and no stored file has it. |
| Put the parts in the file's entry | Every query pays for up to 4,096 names a file in its pages, and files that are merged already lack them. An old publisher would drop them as it rewrote the entry. |
| Use the name index | It says which file absorbed a name, but not which rows. The tree of `rows_since` has no such records. |
| Add the list to the outline | An outline is a function of the footer that must never change. |
| **Let an excerpt carry the list** | Chosen |

The scan asks for the list as if it were a column, and gives no outline with a merged file, so the host fetches that footer whole
and checks it against the file's id. The excerpt then keeps the list, and the mirror, pins, trails and the worker's protocol needed
no change. Origins see an ordinary request, so this works with those of 0.3.0, and on files that any release merged with a list.
The cost is a whole footer for each merged file, once, and only in queries that read `_file`.

Where a re-sort has mixed the parts, the stored column of part numbers is read and looked up.

## What else had to know

- **Reuse.** A partial's key had no name in it, on purpose. Two files with equal chunks would have shared one `GROUP BY _file`.
  The key now has the names whenever the scan decodes that slot.
- **Pruning.** A plain file and each row group of a merged one have one name, which serves as both bounds. A subtree has no bounds
  on names, so a filter on `_file` alone opens every page, but only the footers of merged files and of those that match.

## Limits

Only a name that a compaction gives sends a host to the footer. So a merged file that is exported and published under another name
gives that name, before and after later compactions, and one that keeps its name gives its parts'.

Tests: `tests/e2e/publish/test_file_column.py`.
