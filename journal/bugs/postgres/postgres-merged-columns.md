# The port gave a merged column the wrong type, a twin another name, and a percentile the wrong row

**Found.** An independent tester (a model) compared whole statements with PostgreSQL.

| What differed | Cause | Fix |
|---|---|---|
| `id / 2` over `USING (id)` of an integer and a `NUMERIC` was 1 for 1.5 | The engine takes one side's column as it is. PostgreSQL gives it the type of both. | The binder is asked for each side's types, and the column is cast where the other side's is wider |
| The second of two columns named `count` in a subquery came out as `count_1` | The engine renames it | A column keeps its label beside the engine's name, and a star is spelled out where they differ |
| `percentile_disc` of an array, a parameter or an expression took the row before PostgreSQL's | Only a literal fraction had its rank worked out in floats | Every fraction becomes a float, whose rank the engine now rounds once |

**What failed.** We first relied on the engine's names for twins. It makes them in one way for a subquery and in another
for a `WITH` item, so we now give the names ourselves.

A second tester found what our first version broke.

- It asked the binder before a statement's parameters had example values, so asyncpg's `$1::date` failed in a side.
- It cast the narrower side, and a subquery could then not use the grouped column. An inner join now takes the wider side.
- `ORDER BY` took a twin's label for the second twin. It is now refused as ambiguous, as in PostgreSQL.
- It found a percentile in a sorted list of all values, which took five times as long and ran out of memory. A null
  fraction, which only that could answer, is refused again.

The types of a side that reads the query around it are not known beforehand, so there the column
[keeps one side's type](../clients/clients-still-open.md).

**Cost.** Each side of a join with `USING` is bound once more.

**Tests.** `WHOLE` in tests/e2e/support/postgres_statements.py, and two tests of parameters in tests/e2e/postgres/test_postgres_dialect.py.
