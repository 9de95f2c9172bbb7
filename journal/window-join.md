# The window join

## The problem

"The quotes within a second of each trade" is an ordinary join with `BETWEEN`. DuckDB hashes on the symbol and tests every pair of
that symbol's rows. On a tenth of the desk suite's day it took 11 to 18 times as long as Polars' best way, which subtracts running
sums at two ASOF joins. The cost is quadratic, so a whole day gave no answer.

All times here are from a busy machine with 8 threads, for a million trades and four million quotes.

## Options

| Option | Verdict |
|---|---|
| New syntax, as QuestDB's `WINDOW JOIN` | It needs a patch to the grammar, and leaves the SQL that people already write as slow as it was |
| A table function that takes the names of tables and aggregates as text | A second language, with no parameters, views or pruning of its own |
| Rewrite as running sums and two ASOF joins | No `min` or `max`, and one NaN or huge value spoils all later windows |
| Add a bucket of time to the hash key | It still makes every pair, and needs a constant width |
| Index the windows and stream the quotes past them | Not built. Memory would go by the trades alone, but threads would share the states, and a prevailing quote needs a second pass. |
| **Index the quotes as the ASOF join does, and search for each window's two ends** | Chosen |

It is recognized after optimization, so `JOIN`, `WHERE`, `LATERAL` and `EXISTS` all reach it. If the two bounds share no column, they
are often the life of a dimension's row, where DuckDB's join is better. Then we take it only under an aggregate, and with at least one
span for a thousand rows.

## What each step gained

| Step | Job | Before | After |
|---|---|---|---|
| The index, giving every pair to the engine's aggregate | Count and mean spread | No answer | 300 to 420 ms |
| States in place of pairs, from a tree with eight children to a node | The same | 300 to 420 ms | 150 to 210 ms |
| Only each window's first and last pairs, for aggregates that choose by time | `first` and `last` | 840 ms | 230 to 280 ms |

The tree holds the engine's own states, so decimals, `FILTER`, `corr` and the rest need no code and give the engine's types. With it,
windows of ten minutes took 280 ms. An argument may fail on a quote that is in no window, so a failure drops the tree and not the query.

The trades run first and prune the quotes. In a file sorted by symbol every row group spans the day, so bounds rule nothing out. The
join therefore also drops quotes outside each symbol's windows before it indexes them. Past 65,536 windows it keeps a rough cover.

## The prevailing quote

SQL could say it with an ASOF join whose time starts a second join, but that reads the quotes twice and takes all that tie. So
`prevailing(start)` is a marker. The optimizer must not see it as a comparison, or it would push bounds and filters into the quotes.
It already refrains from that for an ASOF join, so the join goes through it dressed as one.

The engine has no plan for it, so it can't fall back to one that spills.

## Wrong guesses

- The first timings looked good and all tests passed, yet the tree had never run. Running the trades first puts a CTE between the
  aggregate and the join. The tests now read the plan, and one asks for five billion pairs.
- Four tests of semi joins failed because plain DuckDB, the reference, has a fault that our engine is patched against.
- Making ties stable gives `first` a sort key with a destructor, which can't be in the tree. Hence the third step above.

## Still slow

`median`, and `time_weighted_avg` over the pairs, took 1.4 and 3.6 s. `LATERAL` took 0.8 s, since the engine first finds the
distinct trades and then joins them back.
