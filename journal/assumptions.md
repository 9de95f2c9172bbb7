# What the code assumes of others

We read each place that relies on Parquet, DuckDB, SQLite, etcd or a Linux file call beside that project's own text. For
DuckDB we also ran about 950 queries, written for the purpose, against the same rows loaded whole with the optimizer
off. Mismatches are in bold.

## DuckDB

Source: version 1.4.3. In `src/`: `optimizer/optimizer.cpp`, the rules `comparison_simplification`,
`in_clause_simplification_rule`, `move_constants` and `ordered_aggregate_optimizer`, and `bound_cast_expression.cpp`. In
`extension/`: Parquet's `parquet_reader.cpp`, `column_reader.cpp` and `parquet_writer.cpp`, and the core functions'
`numeric.cpp` and `current_setting.cpp`.

| Assumed | Found | Done |
|---|---|---|
| The optimizer keeps answers | **It moves casts that it thinks invertible onto the constant**: a `TRY_CAST`, a cast of a list of doubles, and one between our zoned and local nanoseconds | Allowed only between integers and decimals |
| | **It moves arithmetic onto the constant**, which fails above 2^63 and makes `x * -1 > -128` false | Rule removed |
| | **It turns `date_trunc(...) = c` into a range.** In the hour that New York repeats, 3 of 6 rows were lost. | Removed, with its twin for `::DATE`. Bounds prune the same row groups without them. |
| `round` is monotone and keeps NaN | **To tens or more, it gives 0 for NaN and infinity.** Row groups were wrongly left out, and wrongly taken whole. `trunc` returns its input. | No bounds through it |
| A bound expression can be copied | **Not if it has a subquery** | See [nanoseconds](nanoseconds.md) |
| Parquet's `TIME` keeps its digits | **Nanoseconds are cut to microseconds**, though the decoder for `TIME_NS` exists | We choose that decoder |
| The Arrow export keeps values | **It gives `UHUGEINT`, `BIGNUM` and `BIT` as raw bytes, wraps long intervals and drops a `TIMETZ`'s offset** | Text for the first three, an error for the others |
| `lock_configuration` hides settings | **It only stops changes.** `current_setting` showed the host's folders. | Only `TimeZone` can be read |
| `first(x)` is the first row | Only with `ORDER BY`. Plain DuckDB gave three answers in four runs on Parquet files. | Documented |

The differential test used to accept any answer that DuckDB's optimizer also gave, and so passed over the first three.
It no longer does, and then passed 30 new seeds.

Nothing was wrong with collations, NaN and -0.0 in filters and join keys, long strings, infinite dates, set operations,
recursive CTEs, or top-N with ties and nulls. We thought the same of anti and ASOF joins, and were wrong.

### A second pass

Two more generators followed. `sql_shapes.py` has 13 more column types, subqueries, and ASOF joins. `sql_plans.py` has
random trees of operators over 14 rows. Source: `physical_asof_join.cpp`, `join_hashtable.cpp`, `deliminator.cpp`,
`empty_result_pullup.cpp`, `interval.hpp`, `icu-dateadd.cpp`, `buffer_pool.cpp` and `decimal_column_reader.cpp`.

| Assumed | Found | Done |
|---|---|---|
| With its optimizer off, DuckDB is a sound oracle | **Its ASOF join looks for nulls in the first condition only.** A left row with a null time got its key's latest row. Host and oracle agreed until pruning changed which row that was. | An added condition. The test now asks the oracle for a join and a `max`. |
| An empty side is handled by the join's type | **An outer ASOF join gave no rows** | That pass is off |
| Swapping a join's sides keeps its answer | **A swapped semi or anti join ignores its inequalities** once one row of a key has matched | Such joins are swapped back |
| Removing a correlated subquery's join keeps its answer | **`IS DISTINCT FROM` became `<>`** | That pass is off. Two of our correlated queries then needed 1 chunk in place of 100. |
| The optimizer gives a valid plan | **Not for about 1 tree in 20,000.** Each had a long `IN` list. It fails loudly. | Documented. Without that rewrite, each row would try every item. |
| Intervals compare by length | Only if their fields agree in sign | Others have no bounds |
| A decimal of over 38 digits is rounded to a `DOUBLE` | **It is off by powers of 256**, unless its size is a multiple of 8 bytes. 2^53 + 1 came out as 6.5e32. | Refused |
| `memory_limit` bounds what queries allocate | **Only the buffer pool** | See [the memory cap](memory-cap.md) |

The swapped join showed in 2 of 40,000 trees, so the default seeds would not find it again. Each has a test of its own.

## Parquet

Source: `parquet.thrift` (page headers, column chunks, row groups and column orders) and `BinaryProtocolExtensions.md`
in apache/parquet-format.

| Assumed | Found |
|---|---|
| The field ids of those structs in `format/parquet/fields.h` | Match |
| A chunk's length includes its page headers | Yes |
| A page's CRC does not depend on its place, so chunks can move | Yes: it covers the page's body alone |
| `ColumnChunk.file_offset` may be 0; a row group's ordinal may be left out | Yes |
| A compaction moves or drops every offset | All of the standard ones. **A vendor's extension, field 32767, may hold offsets too**, and was copied. It is now dropped. |
| Statistics can't be trusted with NaN or zero's sign | Yes. We use none. |

We later read the first half of `LogicalTypes.md`, and compared a host with pyarrow on the files of parquet-testing and 17
of our own. Until then the only judge had been DuckDB, which shares our decoders.

| Assumed | Found |
|---|---|
| A decimal has at most 38 digits | **It may have any number.** See above. |
| INT96, and a time of day with a zone, hold microseconds | **They hold nanoseconds.** See [nanoseconds](nanoseconds.md#int96). |
| An old `TIMESTAMP_MICROS` with no logical type has no zone | pyarrow takes it for UTC, and DuckDB for local. The numbers are the same, and we keep DuckDB's type. |
| Every valid file can be read | Four can't: LZ4 with Hadoop's framing, a map with no values, and `BYTE_STREAM_SPLIT` on other types than floats. Each is refused with that cause. |

## SQLite

Source: `src/vacuum.c`, and the statements of the manual in `test/e_wal.test`. We saw the manual's page on
`PRAGMA synchronous` only as others quote it.

| Assumed | Found |
|---|---|
| WAL needs no shared memory if `locking_mode = EXCLUSIVE` comes first | Yes, and it does come first |
| `synchronous = FULL` syncs the log at each commit | Yes |
| `PRAGMA journal_mode` fails if it can't be set | **It only returns the old mode**, as others quote the manual. That row is now checked. |
| `VACUUM` keeps `user_version` | Yes |
| `VACUUM` needs little memory | **It copies every live page to a temporary database, and ours are in memory.** It now runs only if those are within 64 MiB. `mirror/presence_test.cc` checks both sides of that bound. |

## etcd

Source: `learning/api_guarantees.md`, `dev-guide/limit.md` and `op-guide/configuration.md` in etcd's documentation, its
API page on response headers, and its issue 14370.

| Assumed | Found |
|---|---|
| A range read is linearizable unless it asks not to be | Yes |
| A call that times out may still have been applied | Yes |
| A new `raft_term` in a reply means an election | Yes |
| A transaction of 100 records fits | Yes: the defaults are 128 operations and 1.5 MiB |
| Records can stay for good | **Up to a quota of 2 GB by default.** Now in [the limits](../docs/catalog.md#a-full-etcd). |
| Old values of a key go away | Only if the history is compacted (`op-guide/maintenance.md`). Our flags ask for that. |
| A completed write is durable | A cluster of one member can lose it in a crash. A publish is confirmed only once origins hold its record too. |

## Linux

Source: the manual pages, release 6.03, of `fsync`, `sync_file_range`, `fallocate`, `readv`, `write`, `flock`, `fcntl`,
`rename`, `close`, `inode` and `proc`.

| Assumed | Found |
|---|---|
| A new or renamed file needs its folder synced | Yes |
| A write-back error reaches the descriptors that were open at the time | Yes, since Linux 4.13. The descriptor cache syncs a written file before it closes it to make room. |
| `sync_file_range` without a wait flag proves nothing | Yes. It is only a hint. |
| `RWF_NOWAIT` may return less than was asked | Yes, even 0 on some kernels. Anything short counts as not cached. |
| `rename` replaces its target atomically | Yes |
| Holes can be punched, and `flock` excludes | Not on every file system. [The manual](../docs/operator-guide.md#start-the-nodes) asks for a local one such as ext4 or XFS. |
| Syncs and punches are not interrupted | They can be, by a signal's handler. Nodes have none, and use `sigwait`. |
| `fdatasync` covers a change of size | Yes |
| One `pwrite` takes a whole buffer | At most 2 GB less a page. We loop. |
| A punch frees its whole range | Only whole blocks. The rest is zeroed. |
| SQLite's own locks keep a second process out | Closing any descriptor of a file drops them. Each node takes an `flock` on its folder before it opens a database. |
| `/proc/self/statm` is exact | No, it lags a little. The memory cap keeps a margin. |
| `st_size` is how much can be read | **Only of a regular file.** A config or a list of names given as a pipe read as empty. They are now read to their end. |
