# PostgreSQL's protocol, the DB-API and lazy Polars

## Problem

Only our own client could reach a host. Handing a whole table to Polars and filtering there fetched 92 MB for one symbol,
where SQL fetched 1.1 MB.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Where the protocol lives | In the daemon; a process that is a client of its socket | A process. The daemon gains no parser and no TCP port. It costs a copy of each row. |
| Nanoseconds | A `timestamp` with nine digits; an error at the first value that has them; text | Text, unless the user asks to cut them. A column's type is sent before any row, a client of microseconds would drop the digits silently, and an error would make every tick table unreadable. |
| Which transactions are snapshots | All; only read-only or isolated ones | Only those. psycopg sends `BEGIN` by itself and need never commit, so a notebook would read one version for ever. |
| Parameters | Build typed Arrow values; send text and write only a cast into the SQL | Text and a cast. The engine already parses every type, and the cast folds, so it prunes. |
| `pg_catalog` | Recognise each client's exact queries; views in the engine; rewrite names into CTEs over `information_schema` | Rewrite. One small set of relations served psql 18 and JDBC 42.5, and the host stays ignorant of PostgreSQL. Queries on relations that are always empty use syntax that DuckDB lacks, so they are answered without it. |

## Traps

- Polars gives a source both a row limit and a predicate for `head(3).filter(...)`, and means the limit first. Pushing both
  into one `SELECT` would give other rows. With a limit, the predicate is applied only in Polars.
- `polars.read_database` builds a frame from Python tuples unless it knows the driver by name. So `fetchall` returns a sequence that
  is also an Arrow stream, which Polars takes whole.
- `SET statement_timeout = 200; SELECT ...` in one message never timed out, because the deadline was fixed when the message came.
- UBSan found misaligned reads: a frame from the host can start anywhere in an Arrow batch.
- The first test for an always-empty relation also matched a user's column of that name after a comma, and gave no rows.

## Times

`python -m bench.front_ends`: four columns of 8 bytes, warm, with every answer checked. This is one run at a load average of 60 to 130
on 32 cores, so only the ratios mean much.

| Through | One row, ms | 1 GB, s |
|---|--:|--:|
| The socket API, as Arrow | 13 | 4.3 |
| `scan_polars` | 26 | 6.6 |
| `polars.read_database` | 16 | 4.1 |
| `pandas.read_sql` | 17 | 220 |
| libpq, without decoding the rows | 15 | 18 |
| psycopg, text | 18 | 43 |
| psycopg, binary | 18 | 45 |
| psql, with its start | 50 | 46 |

`pandas.read_sql` and psycopg make a Python object of every cell, and a zoned timestamp is the dearest of those.
