# Slow queries on a table that keeps changing

## The problem

A host never gives an older version as the latest than it has given before. So a query that was overtaken by an answer from a
newer version ran again, five times in all. With a commit every hour that is rare. With 16 feeds and a dashboard on the same host,
every run is overtaken: nine of 12 long queries were refused, each after five runs.

A second limit hid behind it. To show that two versions are on one line, a host followed at most 64 parents. A `watch` moves the
floor, so at 100 commits a second any query of over 0.64 s was refused, though no answer had overtaken it.

## Proving that the answer is the same

A scan's *reach* is the files that its filters can't rule out. If no scan's reach has changed, the answer is also that of the newer
version, and can name it.

| Where the filters come from | Outcome |
|---|---|
| The finished plan | Wrong, and not built. The optimizer removes a scan that the old version's bounds rule out, answers `count(*)` from the root, and passes one table's bounds to another as filters. The new rows are just what those assumed away. |
| Planning the SQL again at the newer version | Not built. `now()` would differ, and a `PIVOT` runs queries in order to be planned. |
| A copy of every plan before it is optimized | Not built. Every warm query would pay for it. |
| **The first pushdown of filters** | It follows from the SQL alone, and costs a copy of each filter. If the optimizer looks at a scan's statistics before that pass has reached it, nothing is proven. |

There are two proofs. If the table has only been appended to and merged, the filters must rule out every file with a new row. That
holds even when the rows that the query read have been merged. Otherwise the two trees are compared, leaving out the pages that
they share and what the filters rule out, and the same entries must remain.

**The first proof was too strong.** The same rows in the same order need not give the same answer: partials of floats are added
by row groups, and a seeded sample draws by them. A tester got the newer version's name with the older one's last digits.

| Option | Verdict |
|---|---|
| Drop that proof | Every query of the last minutes would run again at each merge, even a count |
| Make sums independent of row groups | Exact sums would slow every scan, and do nothing for variances or samples |
| **Ask the bound plan what it depends on** | Chosen. Any aggregate that is not listed as exact, and any seeded sample, gets only the second proof. History is not merged again, so that one holds for it. |

Looking for more of the kind found one with no merge. An append that the filters rule out can make a table the larger side of a join, and
then the sums go by its row groups and not the other's. So partials that round over a join, or by groups below one, get no proof, and run again, which is cheap. Nor does a seeded sample of a join.

My first version required filters of every scan in the bound plan. A CTE that is used twice was then never proven, since inlining
leaves copies behind that are in no plan. The proof was also tried on about 150 queries, made of 20 shapes with random filters:
outer, ASOF and lateral joins, windows, recursive CTEs, pivots and set operations. Each was overtaken, and its rows equalled those of
a query at the version that it named. About one in six was proven.

An answer is released with its first rows, but its first byte may leave much later, and four formats have the versions in their
body. So encoders now read the versions only when they first give output, and until then the worker renews its release before each
batch. Keeping the batches, to encode them again, would have failed for `table` and `parquet`, which may take in gigabytes before their first byte.

## Catching up needs a hold

A query with partials runs again cheaply, but that alone gets it nowhere. At 20 versions a second, a run of 50 ms is overtaken as
surely as one of a minute. So is the time between a proof and the first byte. Something must wait, so answers from newer versions do.
They can't be given the older version instead, since each must see the commits before it.

A hold's time counts from when it first makes an answer wait, so on a quiet table it costs nothing.

## The rest: holding, or naming the start

`bench.live --scenes history aggregate window window_at_start --seconds 40` has 100 channels, 500,000 rows a second, and a dashboard
that asks without rest. The machine was shared, with a load of 75 to 125 on 32 cores, so the counts mean more than the times.

| Slow query | Asked | Refused | Most runs of one that was answered | Slowest | The dashboard's slowest |
|---|---|---|---|---|---|
| Of history, by proof | 51 | 0 | 1 | 1.4 s | 0.4 s |
| An aggregate, by partials and a hold | 9 | 0 | 3 | 12.6 s | 4.0 s |
| A window over the day, by a hold | 5 | 2 | 2 | 12.9 s | 3.6 s |
| The same with `--at :start` | 9 | 0 | 1 | 8.6 s | 0.9 s |

The word wins on every count: half the work, no refusal, and nobody waits. But it can't be the default, since its answer may be
older than one that the host has given. Holding from the first run would save the second, but would make every dashboard wait for
every slow query, even for one that a proof would have let through. So both stay. A bounded hold gets short queries through
unasked, and the refusal of a long one names the word after two runs.

I first let a query go on only while each run took half as long as the last. But a live merge writes its rows again, and their
partials are lost, so runs do not shrink steadily. A query with partials now gets all four, and a hold of 20 s for the last. One
that scans more slowly than the feeds write can never be the latest, and is refused.

## On one line

The host now asks an origin whether its history has both versions. That is one request at any distance, and rests on the same
trust as the head check. A version's own parent still needs none. Once the floor has passed a query's version on its line, later
moves need no question, or a watcher at 100 versions a second would keep the query asking for ever.
