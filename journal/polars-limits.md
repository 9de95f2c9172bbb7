# Two results in Polars that are not ours to change

## The head of a concatenation

In Polars 1.44.2, `pl.concat([a, a]).head(3).select(pl.len())` gives 6. It does so for Polars' own frames, with no Lacuna in the
process. Its optimizer limits each part in place of the whole, above the source. Our source is asked for three rows and gives three, as
it must for `a.head(3)`, and is not told what lies above it. So no source could mend the count. The rows themselves are right.
`test_limits_of_polars.py` checks that our frames count as Polars' own do.

## Arrays of one length

Parquet has only lists. Arrow notes a fixed length in the footer, which DuckDB passes over, so ten price levels become `DOUBLE[]`, and
`lacuna schema` says so. No value changes, and Polars' `.arr` fails with an error that names the type.

Taking the length from the first file, as for [a zone](column-zones.md), was considered. But a later file may have lists of another
length, and then a scan would fail midway. A lost zone changed answers silently, and a lost length does not. So the manual gives the cast.
