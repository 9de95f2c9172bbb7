# PostgreSQL's meaning on PostgreSQL's port

## Problem

The port spoke PostgreSQL's protocol and the engine's dialect. Drivers write SQL and spell parameters for PostgreSQL, and
their users never see it. `px > $1` with an untyped `100.255` lost the row at 100.26. SQLAlchemy's own
`size / CAST(px AS NUMERIC)` was infinite for 0.0004. A date that Node.js read in Tokyo and passed back found the day
before. None was an error.

## Options

| Option | Why not, or why |
|---|---|
| Rewrite the text in the gateway | It has no types. Whether `/` drops a remainder, or what `'0.4'` is, depends on them. |
| Patch the engine's binder | Every front end shares it, and each patch must be carried to the next DuckDB. |
| Mend the bound plan only | Types are fixed by then, so a quotient could not become exact. |
| **Rewrite the parsed statement, with calls that bind by type** | `a / b` becomes `__pg_call('/', a, b)`, whose binding returns ordinary expressions. Where the dialects agree, the plan is the one it always was, and prunes. |

Three things do not fit that step.

- The parser has already made `DECIMAL(18,3)` of `NUMERIC`, dropped the 3 of `VARCHAR(3)` and misread a `BYTEA`. So the
  gateway respells the types of casts, and nothing else.
- Untyped text gets its type wherever the binder chooses: in a comparison, `CASE`, `COALESCE` or a function. Instead of a
  rule for each, a copy of the statement is bound, and the casts that the binder added are read off by their place in the
  SQL. A number that met a decimal then gets its own exact type. The same trial describes parameters, which asyncpg
  needs. It runs only if some untyped text is a number or stands in `ANY`.
- The binder's own casts are mended in the plan: text is read by PostgreSQL's rules, and a decimal that would lose digits
  is an error.

## Choices

| Question | Chosen, and why |
|---|---|
| `/` between integers | Refused until a setting chooses. Released scripts count on 3.5, and SQLAlchemy writes `/` for `//`. |
| A quotient of decimals | Exact, rounded where PostgreSQL rounds it, in 20 decimals. As a float, `floor(0.3 / 0.1)` is 2. Its rounding varies with the value, so it is not quite monotone and is not used to prune. |
| `power`, `sqrt`, `stddev` of decimals | Floats, since exact ones need a library of long numbers. Casting the arguments to floats first was not enough: the variance of two times in nanoseconds was 0, and `ln(1.0000001)` had nine right digits. Differences are now taken exactly, and the rest is worked out in `long double`. The plan is searched for casts of such a float to an exact type, and one that shows over 14 digits is refused. |
| Infinity or NaN from finite floats | An error. A checked operator under another name would no longer prune or be reused, so the engine's callback is wrapped, before and after the optimizer. Aggregates can't tell an overflow from an infinite input, and are left. |
| `"char"`, `oid`, shifts, `timetz`, inner lists, `query()` | Refused where they would differ. |
| Unknown settings | Refused, apart from families that can't change an answer. A list of harmful ones would let `SET time_zone` pass. |
| Dates in text | Only with the year first, which every `DateStyle` reads alike. |
| Regular expressions | Translated where that is sure. Where the matched text matters, overlapping alternatives are refused, since PostgreSQL takes the longest and RE2 the first. |
| Offsets of half hours | Six lines of patch, since the engine's ICU is built without what parses `GMT+05:30`, and a JVM in that zone could not connect at all. A stand-in such as `Asia/Kolkata` was wrong before 1946. |
| A snapshot when one table can't be resolved | Each table is tried alone, and the rest are resolved again in one call, so a release is still seen whole. |

## How the differences were found

Reading the engine's parser gave the first list. Then every function and operator that both catalogs name was called in
both, on a grid of arguments, with every pair of casts and every field of a time: 7,563 statements. After the first list
was mended, that still found these:

- `timestamptz - interval` applies months, days and time in an order that depends on their signs. In New York,
  31 August less `14 months -3 days 25 hours` was a day off.
- `corr` and `regr_slope` of constants were NaN, and not NULL.
- Two NULL arrays concatenated to an empty one, and an array contained NULL.

`tests/e2e/postgres/test_postgres_dialect.py` keeps the statements, and runs six drivers against both servers.

## Cost

Medians through psycopg, at a load average of 35 on 32 cores.

| | Without, or in floats | With |
|---|--:|--:|
| The trial, in a small query with an untyped number | 2.6 to 2.9 ms | 3.6 ms |
| 10 million quotients, on one thread | 112 ms | 1,582 ms |
| The mean of 10 million decimals | 91 ms | 179 ms |

So where speed matters more than the last digits, cast to `float8` before dividing.

## Wrong guesses

- Keeping nanoseconds in literals ran first, and took any interval that the engine could not parse for a `DURATION`. So
  `INTERVAL '1-2'`, which is 14 months, was minus one second. Intervals are now read by PostgreSQL's rules before that.
- Replacing the callback of a bound `/` looked enough to refuse a zero. But a plan can be copied by serializing it, which
  finds the function again by name. So the checked operators have names of their own.
- asyncpg asks the catalog about each array type, with a query whose own columns are integer arrays, which it would have
  to ask about first. That one query is recognised and replaced.
