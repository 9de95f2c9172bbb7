# Daemons that level off

## The problem

A host's daemon had not levelled off after a soak of 44 minutes, and we had guessed at its cache of metadata. That soak published 168
versions, too few to tell. With two queries to each publish, 12 minutes made 5,487 versions. The daemon's private memory went from 29 MB
to 105, and a default origin's from 29 to 131: about 15 and 20 KB a version. Earlier runs had hidden the origin's growth by setting
`metadata_cache = "1M"`.

Nothing leaked. Every cache had a bound, but none forgot anything before it was full, so each filled with what only old versions had.

| What grew | Its bound | Now |
|---|---|---|
| The host's parsed roots, pages and footers | 1 GiB | Those that go unused for 64 to 128 of their table's versions leave memory |
| A worker's copies of the same | 512 MiB | A worker that has been sent 256 roots is replaced |
| Where chunks lie, and compressed metadata, kept for peers | About 30 MB | An entry goes after 2 minutes unused |
| Chunks that were fetched ahead and not read | 100,000 for each table | A file's entry goes once it is read, or removed from the table |
| The origin's compressed metadata | 256 MiB | An entry goes after 10 minutes unused |
| The heat of files that were evicted whole | 4 MiB | Unchanged. It takes about 350 bytes a file, and is the last to fill. |
| Freed memory in malloc's arenas | Each arena's peak | Given back once a minute |

## When a footer should leave memory

| Option | Trouble |
|---|---|
| A smaller cache | One large scan needs the room |
| After some minutes unused | An hourly query would parse all its footers again. A limit of hours lets a table with a commit every 3 s pile up thousands of versions. |
| When no current version has it | That needs pages which the host may lack, and misses the old files of a table that only grows |
| **After 64 of its table's versions unused** | A table with a commit every 3 s forgets in minutes, and a later query parses its footers again from the disk. A table that never changes keeps its entries until the cache is full. |

Only the last was built. With hourly publishes it keeps a footer for three to five days. The origin's cache and the peers' entries go by
the clock, since they save work only while a herd lasts.

## The soak

`python -m bench.soak --minutes 63 --rate 40 --queries 2` ran 5205464 with default settings, its folders in memory, on a shared 32-core
machine at a load of 40 to 90. All 29,459 answers were right. Its 14,749 versions are as many as 20 months of hourly publishes. The
daemon's and the origin's figures are private memory, and the whole host's include its workers and their code.

| Minutes | 3 | 9 | 15 | 21 | 27 | 33 | 39 | 45 | 51 | 57 | 63 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Versions | 722 | 2,343 | 3,969 | 5,623 | 6,935 | 8,266 | 9,531 | 10,849 | 12,194 | 13,584 | 14,749 |
| Daemon, MB | 26.4 | 33.4 | 33.8 | 36.2 | 39.7 | 41.9 | 42.1 | 43.0 | 42.2 | 43.2 | 43.2 |
| Whole host, MB | 184 | 184 | 189 | 159 | 166 | 177 | 171 | 194 | 189 | 180 | 187 |
| Origin, MB | 43 | 70 | 85 | 90 | 90 | 91 | 96 | 95 | 91 | 89 | 87 |

The daemon stayed between 42.1 and 43.6 MB for the last 24 minutes. The origin's level is ten minutes of publishes at four a second, and
falls with that rate.

Under heaptrack, the daemon's live blocks came to 6.5 MB after 600 versions and 8.3 MB after 4,000, and the heat of evicted files explains
1.2 MB of the difference. The rest of its 43 MB is mostly some 32 arenas of about 1 MB each. We did not try fewer arenas, since a herd's
threads would then share their locks.

## Growth with many different queries

Two daemons of 0.3.0 grew from 26 to 69 MB in 22 minutes of load, and had not stopped. Again we found no leak. We sent 35 queries a second, each with a constant of its own,
beside a publish a second. Private memory in MB:

| Minutes | 2 | 4 | 8 | 12 | 16 | 20 |
|---|---|---|---|---|---|---|
| 0.3.0, with a limit of 34 GB | 60 | 93 | 162 | 219 | 280 | 340 |
| With `memory_limit` at 1 GB | 44 | 50 | 70 | 69 | 72 | |
| With `reuse` off | 13 | 15 | 17 | 18 | 25 | 27 |

Between two heap profiles nine minutes apart, 98% of the growth was partials and answers on their shelf. It takes a 32nd of `memory_limit`, up to 1 GiB, and so
needs over an hour of that load to fill on a large machine. We left it so: a result may be asked for again tomorrow.

With `reuse` off, four publishes a second and today's program, live blocks rose for ten minutes, and then stayed between 21 and 26 MB for nine more. The last third of that run
ended 0.7 MB lower than it began. The largest item still growing was the cache of previews, which stops at 8 MiB. These runs would not show a leak of a few bytes a query.

## The catalog

`python -m bench.catalog --tables --versions 100000` commits empty versions to three origins, with expiry and a metadata cache of 1 MB. It
compacts etcd after each 1,200, as etcd does by itself each hour when a publish comes every 3 s.

| Versions | 10,000 | 20,000 | 40,000 | 60,000 | 80,000 | 100,000 |
|---|---|---|---|---|---|---|
| An origin's private memory, MB | 16.4 | 16.6 | 16.8 | 16.9 | 16.9 | 16.9 |
| Its ledger on disk, MB | 9 | 14 | 24 | 34 | 43 | 53 |
| etcd's private memory, MB | 74 | 94 | 98 | 99 | 99 | 99 |
| etcd's file, MB | 4.3 | 4.3 | 4.3 | 4.3 | 4.3 | 4.3 |

etcd held 68 keys throughout. The 0.5 KB a version that [shorter runs](catalog-growth.md) had left unexplained is the size of a record, and
heaptrack shows those filling SQLite's page cache, which stops at 2 MB. The ledger's file does grow for good, by 5 GB a year at that rate.

A first run, without those compactions, had etcd at 126 MB after 20,000 versions. By default it keeps its last 100,000 writes in memory.
We now start it with `--snapshot-count=10000`, and did not measure the two changes apart.
