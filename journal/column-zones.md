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

## What is left

A version that an earlier release wrote has no zones. Its table gets them from the next file that is added.
