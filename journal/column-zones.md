# A column's time zone

## Problem

Parquet stores instants. Arrow and pandas record a column's zone in the footer, and Polars takes `dt.hour()` in that zone. Lacuna gave
every time in the query's zone. So one Polars filter on the hour took other rows from `scan_polars` than from the file, with no error.

## Options

| Option | Result |
|---|---|
| Make the zone part of the SQL type | DuckDB and PostgreSQL have one zone for a session, so `hour(ts)` would differ from both. |
| Have the host read a footer when it is asked | Our first plan, since it serves old tables too. But hosts keep only excerpts, which lack those entries. Every `scan_polars` would ask an origin, and would fail offline. |
| Carry the zone in each staged file | A new format for staged lists, which origins parse too. |
| **Record it among the root's properties, at the commit that first brings the column's values** | Chosen |

It costs one read of a footer for each table, and no new format. UTC is recorded too, so that later commits need not look. The commit
that records a zone is drafted by its publisher, and appends after it go to the origins as before.

Results of SQL keep the query's zone, or `hour(ts)` in the SQL would disagree with the hour in its result.

If later files declare another zone, the column keeps its first, as a pyarrow dataset does. The instants are the same, and a filter that
changed its meaning with one odd file would be worse.

## Versions that record no zone

Release 0.5.0 and earlier ones recorded none, so their versions went on giving UTC. We first left that as a known issue, and let the
table's next file decide. That was wrong too: one later file in UTC gave a table of New York times the zone UTC.

The stored footers still have the zone. A store that 0.5.0 wrote has it after a publish, a sort, a merge, a re-sort, a deletion, a
sync, a writer's commit, a conversion and a rename (`test_kept_zones.py`). So for these versions the host does what the second option
above says. It finds the first file with values by the pages' bounds, which takes one page a level, and reads that one footer. A commit
that records a zone for such a table takes the same file, so the zone does not change with it.

| Case | Choice | What was weighed |
|---|---|---|
| Who asks | `schema` says `zones_unread`, and Python then asks again with `read_zones` | Reading on every `schema` call would make the shell and the PostgreSQL port fetch footers that they don't need. Always sending the flag would fail on a host of 0.5.0. |
| Offline, without that footer | Refused, with `connect(time_zone=...)` as the way on | UTC would be the old wrong answer |
| The zone is lost | Refused likewise | Up to 0.3.0, a merge dropped the entries in which its inputs differed, and a conversion dropped Arrow's and pandas' ([footer-metadata.md](footer-metadata.md)). No file says which release wrote it. So we refuse a file that has neither entry, if Lacuna converted it, or merged it from files of a writer that records zones. That also refuses a few tables that were in UTC, such as a merge of files written with `store_schema=False`. |
