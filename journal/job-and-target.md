# The job, and the number to judge it by

## The problem

4,000 analyst hosts ask SQL of one 40 TB Parquet table that 20 origins hold. It gains files every hour and is rewritten
every night. An analyst reads a few of its 120 columns in a few hundred of its 600,000 row groups, and comes back to
them all day. No host can hold the table, or even its footers (over 10 GB).

The research that came before the code tried the caches that people use for this: DuckDB httpfs, fsspec's block cache,
rclone, nginx slices and Polars. [docs/comparison.md](../docs/comparison.md) has the outcomes. Three of them set the
job:

- When a file was replaced in the middle of a query, within the same second, every one of them returned a mix of two
  versions, without an error, in at least half of the runs.
- Every persistent cache returned wrong values after a 4 KiB hole was punched in a cached page.
- After a compaction that left each chunk's bytes alone, all of them fetched everything again. 16 cold hosts cost the
  origin 16 times the bytes, or more.

So the first job is to be right: an answer names a version and equals it, or it is refused. Speed is second.

## Which speed

| Candidate | For | Against |
|---|---|---|
| The warm query | Most of the traffic | A full local copy already does it well, so it can't tell a good design from a poor one |
| One host's cold query | Easy to measure | Any range reader comes near the link's speed |
| The mean wait after a publish | Shows the herd | Hides the hosts that starve, and refusals |
| **The p99 wait after a publish, over the link floor** | Shows the one case that origins can't carry | Needs many processes and capped links to measure |

The arithmetic decided it. After a publish each host wants the same 2,000 chunks, 1.1 GB. That is 4.4 TB, and 20 origins
at 10 Gbit/s need 178 s for it. One host's own link needs 8.9 s. No tuning of an origin closes a gap of 20 times; only
the design can.

The measure is strict on purpose. The wait runs from sending the query to its last row, so it includes the freshness
check, the syncs and the SQL. Nothing may be fetched before the first query. A refusal is an infinite wait. The floor
counts footers at their size before sealing, so our own hashes count against us. The warm query is the second measure.

## The baseline

All later measurement compares with the commit tagged `baseline`, `db32b6b50774a400f3ba96018be008e31a826cee`. It is the first whole Lacuna: it
publishes, mirrors and answers with every check on, and hosts do not yet serve each other. The parts were built side by
side, so it already holds first versions of the origin tier, compaction and the Python client. That helps, since it can
run on three origins in the herd benchmark.
