# Reusing partials and answers

Most queries were asked before, on the same version or one append later, and c472ea5 scanned everything again. Ten runs
of one VWAP also gave ten answers, since threads added their floats in any order.

## Partials

A *partial* is the groups of some row groups, each with the engine's own aggregate states as plain bytes. Its key is a
hash of the chunks' hashes and of all that is done to their rows.

| Question | Choice | What was weighed, and not built |
|---|---|---|
| What is the unit? | A tree over the scan's row groups, eight children to a piece on average. A piece ends where a row group's hash says so. | By row group, a month is 1,440 partials of 2,000 symbols to merge each time, each 8% of its chunks. By file, a compaction loses them all, and a moving bound rescans a whole file. With ends chosen by content, any change touches one path of the tree. |
| Who merges? | We do, in the tree's order, with the engine's hash table and `combine` | The engine's own second aggregate flushes its table at a size that depends on the threads, so sums would not repeat |
| What is stored? | The engine's states | Rewriting `avg` as a sum and a count, and so on, needs a rule for each aggregate, and its own overflows. States tie a partial to one build, which memory does anyway. |
| When is it computed? | While the query is planned, once its fill has started. The result replaces the aggregate. | An operator in the plan could not give up. Here, too many groups or any error just leaves the engine's plan in place, with the same fill. |
| Joins | A side of up to 16,384 rows is computed first. It prunes the scan as before, and its columns become lookups by the key, whose contents are in the partial's key. | Aggregating below the join and merging above it brings back the engine's order of sums |
| Where? | In the daemon's memory, by user | Workers are replaced often, and can open no file |

The same code runs with `reuse = false`, which is why the bits are the same. A piece is kept if it is under 2% of its
chunks, or under 25% near either end of the scan, where the next append or bound will need it. The fill still names every
chunk, so eviction, following, limits and pins see no difference.

## Answers

An answer is kept as Arrow batches, with the query's *trail*: the versions, pages, footers and fills that it asked for.
A worker follows the trail again in place of planning and scanning. So the head check, the floor and the fills take their
usual path, and any format can be encoded. Keeping encoded bytes in the daemon would spare the worker, but they contain
release numbers and stats, and every rule of a release would have needed a second home.

Functions of the time or of chance report when they are *called*, since `LIMIT second(now())` is gone before there is a
plan to look at.

## Wrong guesses

- The engine calls `age()` and `current_localtimestamp()` consistent, though they read the clock. So partials go by our
  own list, and answers add these to the engine's.
- `last()` looked mergeable. Its `combine` keeps the earlier state, which a comparison with DuckDB on one thread showed.
- Falling back on any error hid a bug that turned all partials off, with every answer right. Tests now assert what was
  reused, and such an error is logged.

## Leaving out a part of the key

`tests/e2e/test_reuse_twins.py` runs its twins against `forgetful` once for each `KeyPart`, and demands a wrong answer or a
failed query each time, which takes 2 to 4 s. That program is the shipped one with another `KeyWriter::Add` linked in, so
the shipped one has no switch for it. The test reads the parts from `key.h`, so a new part needs a twin that shows it.

| Left out | Caught by |
|---|---|
| Time zone, either kind of filter, SQL, parameters, client's table, piece | A twin |
| Group, aggregate | A twin, and the check of a partial's layout |
| Chunk, version | A twin or a change, as soon as two row groups or versions are confused |
| Partition value | Moving a file to another folder |
| Column | The same integers as milliseconds, and then as microseconds |
| Rows | One more row in a file that has none of the columns read |
| Dialect | Where nulls sort. The first test went through `lacuna postgres`, whose requests differ in other ways too, and passed. |

The user is the shelf's own part of the key, and `shelf_test.cc` checks it.

## Figures

`python -m bench.reuse --hours 25 --appends 3 --rounds 8 --threads 4`: 250,000 trades an hour in two row groups, and
2,000 symbols, through Python. It is one run of each, with a load of about 90 on 32 cores, so only the processor times
deserve much trust.

| | c472ea5 | Now |
|---|---|---|
| A day's VWAP after an append | 153 to 211 ms | 15 to 28 ms |
| Last prices | 130 to 205 ms | 20 to 43 ms |
| One symbol's bars | 117 to 123 ms | 9 to 17 ms |
| The top ten symbols | 44 to 56 ms | 13 to 21 ms |
| The top ten rows | 62 to 144 ms | 81 to 84 ms |
| An unchanged query, beyond a `count(*)` | 29 to 37 ms | 0.7 to 3 ms |
| Seven unchanged panels, processor time | 1.38 s | 0.019 s |
| Seven new queries, processor time | 1.50 s | 1.56 s |

Over 120 hours, at a load of 130, the four aggregates took 45 to 57 ms, which was no more than over 24.

## Not done

- The top N *rows* have no partials, so after an append they cost what they did. Their scan is planned by a probe, which
  fetches as it goes. Keeping each row group's best ranks for the probe looks like the way.
- Nothing outlasts a restart of the host, and fetching ahead computes no partials.
- A join on several keys, or with several matches for a row, is the engine's. Explain foresees no reuse through a join.
- A query that gives up for its many groups first wastes part of a row group on each thread. The next one does not.
- The cost of a reused query still grows with its files, since their footers are listed and their chunks marked as used.
