# Nanoseconds

## The problem

DuckDB 1.4.3 reads a nanosecond timestamp that has a zone as microseconds, silently, so an ASOF join can match a quote
from the future. Its `TIMESTAMP_NS` keeps the digits but has no zone, does not compare with `now()`, and loses the digits
again when an interval is added.

## Options

| Option | Why not |
|---|---|
| Present zoned columns as `TIMESTAMP_NS` in UTC | `ts::DATE` would ignore the query's zone, and `ts > now()` would not bind |
| The same, with an implicit cast registered from `TIMESTAMPTZ` | The binder picks a comparison's type from built-in rules, and never looks at registered casts |
| Rewrite the SQL | Needs types, which only the binder knows |
| **`TIMESTAMP_NS` under an alias** | Chosen |

These were settled by reading DuckDB's source; only the last was built.

Two rules of the binder make the alias work. When two types meet, one with an alias always wins, so `now()`, dates and
literals are cast up to nanoseconds and the column is never cast down. And an aliased type has no implicit casts but those
registered for it, so we choose what each function sees. Columns without a zone get an alias too, for the first rule.

Every cast splits a value into microseconds and three digits, lets DuckDB convert the microseconds, and puts the digits
back. `+`, `-` and `AT TIME ZONE` bind to the same calls on microseconds. We have no calendar code of our own.

Casting up has a cost: `DATE '9999-12-31'` does not fit in nanoseconds. It becomes infinity, which keeps every comparison
right, where an error would break a common idiom.

## What we missed at first

A function without its own version gets microseconds without complaint. The test against pyarrow showed
`nanosecond(ts)` giving 0 and `strftime(ts, '%n')` ending in 000 for zoned columns. Both now have versions.

A later audit, with some 70 functions and aggregates on both types, found three more gaps:

- `ts > (SELECT max(ts) FROM ticks) - INTERVAL 1 HOUR` failed. The call on microseconds uses its argument twice, and
  DuckDB can't copy a subquery. Such a call now waits until the planner has made the subquery a column.
- JSON functions go by a type's id, and wrote UTC with no offset. They now get zoned values as text.
- A `TIME` column of nanoseconds, which is what Polars writes, lost three digits. It is now a `TIME_NS` under an alias.

The differential test can't check the last three digits, since its oracle drops them. It uses nanosecond columns that hold
whole microseconds, which checks that they otherwise behave exactly as DuckDB's own types do.

## INT96

We first left INT96 in microseconds, as plain DuckDB does, because Spark writes years into it that nanoseconds can't hold.
But Impala, Hive and pyarrow write nanoseconds into it, and those lost three digits silently. So did times of day with
a zone.

| Option | Trouble |
|---|---|
| Always nanoseconds | The year 9999 wraps around, and the bounds in existing seals would no longer describe the values |
| Refuse files that have the digits | Safe, but their owners have to rewrite them |
| **Let each file's values decide, and record the type in its seal** | Such a column is decoded three times at publish |

The seal already had a type for each column, so no format changed, and the rule that widens microseconds to nanoseconds
covers a table with both kinds of file. Compaction and export take the type from the seal. If they judged again, a file
split off from a merged one could come out with another type than its bounds were taken in.
