# One moment for all of a query's tables

## The problem

A host asked for each table's head in a request of its own. With commits across tables that tears in three ways:

1. Two requests of one query fall on either side of a commit.
2. The engine meets a table late, through `query_table` or a PIVOT's values, after it has bound the others.
3. Two queries: a slow one pins quotes, a commit lands, a quick one answers from the new trades, and then the slow one
   answers from the old quotes. Each is whole, but the analyst sees time go back. The same happens across a restart if the
   origins lose the commit.

The first needs only one call for several tables. The other two had choices, which were settled by reasoning and then staged
in `tests/e2e/host/test_one_moment.py` by holding replies.

## Late tables

| Option | Outcome |
|---|---|
| Fetch the heads of all tables with every query | Simple, but the reply grows with the number of tables, and 17,000 are allowed. |
| Have the origin name its moment, and ask for late tables as of then | The origin must keep an order across tables for as long as a query may plan, through a recovery of the catalog too. The late head may also be below the floor already. |
| Ask again for the earlier tables together with the late one | Chosen |

If the earlier heads have not moved, all of them are from the second moment. If one has, the run is given up, and the next
asks for every table met so far in its first call. So a table that is published every second can't starve a query: it costs
one more run. A warm query on tables that the parser can see makes one request, where it made one for each table.

Warm queries of `sum(x)` over 10,000 rows a table, through the socket on an idle 32-core machine, before (feaac78) and after
(09d8ee7). Each cell is the range of the medians, in ms, of four alternating runs of 1,000 queries.

| Query | Lone origin, before | After | Three origins and etcd, before | After |
|---|---|---|---|---|
| One table | 1.28 to 1.62 | 1.40 to 1.56 | 3.04 to 4.86 | 4.23 to 4.90 |
| Three tables | 4.24 to 4.60 | 2.95 to 3.67 | 8.08 to 8.77 | 5.61 to 7.82 |
| Two, one met late | 3.16 to 4.04 | 3.25 to 4.40 | 7.63 to 10.81 | 8.36 to 9.56 |

Only the gain on three tables is outside the noise. It probably comes from no longer starting a thread and a request for each.

## The other half

The host that answers from trades must from then on refuse older quotes, though it may never have read quotes.

| Option | Outcome |
|---|---|
| Raise the floor of quotes to its head | Every publish of quotes would cost a sync and overtake slow queries, even if it had nothing to do with trades. |
| Raise the floor of quotes to its part of the commit | The origin has not vouched that this descends from the old floor, so a forked history would be accepted without a word. |
| Keep that part as a lower bound beside the floor | Chosen |

The origin sends, with each head, the newest version of each other table that was ever committed with it. The host stores
those in the same write as the floor, and only if they rise. A later question about quotes sends both the floor and the bound,
and the head must descend from both. A first idea was to send only the parts of commits between the floor and the head. That
misses a commit whenever a floor is raised by other means, and makes the reply depend on how far behind the host is.

The version that a stale refusal offers in place of the latest obeys the bound too. Otherwise following our own advice would
give the torn pair.

## AT in SQL

DuckDB 1.4 parses `AT (VERSION => 1)`, but hands a name that is not in its catalog to our replacement scan without the clause.
So the clauses are taken out of the parsed statement, and out of what `query('...')` parses, and become a table function's
argument. The binder then evaluates parameters and expressions for us. `test_sql_versions.py` tries 15 places where a clause
can stand, since one that was missed would silently read the latest.

## Rows since a version

| Option | Outcome |
|---|---|
| Files whose `written_at` is later | A compaction's output looks new, with all its old rows. |
| Row groups, by the parts that a merged file records | A re-sort mixes the rows, and the scan would need a filter of row groups. |
| Add up what each commit in between added | It loads a root and pages for every version, and all must be unexpired. |
| Compare the two name indexes | Chosen |

The name index knows each published file for as long as its rows stay, whatever absorbed it, and two versions share all
pages but those that changed. The host builds a small tree of the added files in memory and gives the engine a root for it, so
pruning, top-N and counts work unchanged. Only a file that was merged with older ones needs history: it is read from the last
version that had it on its own, and its chunks usually carry over from the merged file.

A test of random histories found the case that reasoning had missed: a rollback brings back a merged file whose inputs are in
none of the versions in between. The search now jumps to the version that was rolled back to.

What it can't do is tell a re-sort by another tool (`publish --based-on`) from a correction: both replace files with other
bytes, and nothing says that the rows are the same. Such files count as added.

## Pins as names

A pin's versions are the roots among its hashes, so the presence database did not change, and pins made by earlier releases
have versions too. When a pin is added to after a publish, we could have kept the second fetch on the pin's versions. But a
nightly `fetch --pin week` would then never see new data, and say nothing. So it reads the latest, and a query at the pin
falls back to an older version when the newest lacks its chunks.

## What the history checker sees

Two deliberate breaks, each a temporary edit, were run with `--seed 1 --seconds 60 --hosts 8` on a machine that was busy with
other work. Each cell is the number of answers that broke a rule of promise 9, of those that the rule judged.

| Clients | Heads are asked for one at a time | Lower bounds are not kept |
|---|---|---|
| One round in five reads both tables | 1 of 746 | 3 of 4,395 |
| Four hosts also read both without rest while a commit across tables is under way (kept) | 11 of 3,274 | 0 of 11,644 |
| Four more set a slow query on one table against quick ones on the other (not kept) | 11 of 843 | 0 of 4,765 |

So the checker catches the first break reliably only when it is aimed, and the second only by luck: a slow query must span the
commit while nothing else reads its table on that host. The staged tests in `test_one_moment.py` fail on both breaks: four on
the first, and two on the second.

The unbroken build, with the clients of the last row, ran `--seed 18 --seconds 200 --hosts 12`. It had 319 faults, 28 commits
across tables and 23,539 answers, of which 5,331 read both tables at their latest, and broke no rule.

## Details as of 0.2.0

Before an origin answers for a time, it has most origins close that time to further commits.
