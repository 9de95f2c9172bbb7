# Following

A cold herd is within a fifth of the link floor, so a shorter wait needs the bytes to move before the query. That takes three things:
knowing what a host will read, hearing of a publish, and starting before the commit.

## What to learn from

| Source | For | Against |
|---|---|---|
| Replay recent SQL on each new version | Exact, and no new logic | Most queries name their hours in literals, so a replay asks for the old hour. It also keeps users' text and parameters. |
| The filters in the engine's plan | Exact on symbols | Needs a rule to tell a filter that moves with time from one that stays, for every kind of expression. It misses a join with a watch list, where the values come from data. |
| **The chunks that fills ask for** | One hook in the daemon, whatever the SQL or client | Filters have to be inferred |

Only the third was built. Replay is what `lacuna follow` does, where the user vouches that the SQL stays right.

Filters turned out to be inferable because pruning is exact. A row group that was read spans a wanted value, and one that was not read
spans none. So for each column, take the ranges of the groups that were read, less those of the groups that were not, and see which
column would have foretold the last publish from the two before it. Time fails that test by itself, since no hour overlaps the next. The
ranges narrow with each publish, as the groups' edges fall in new places. The cost is a neighbouring group now and then.

## When to fetch

`build/bin/bench_following` simulates 1,000 hosts with hourly publishes. Each has one to four routines of two to seven Zipf columns, over
the last 1, 3, 24 or 72 hours. The nth runs in 1/n of the working hours, and each is replaced with a chance of 10% a day. There are
one-off queries, days off and weekends, and one host in ten has a dashboard that never rests. The second week is measured. I made this
workload up, so the figures compare the rules and say little about any real fleet. It has no filters and no rewrites.

| Fetch a column that was read | Bytes ahead that were read | Queries that wait for nothing | Bytes still waited for |
|---|---|---|---|
| (never) | | 0.3% | 100% |
| In the last hour | 86.8% | 68.3% | 78.2% |
| In each of the last 3 | 93.4% | 45.6% | 86.2% |
| In 3 of the last 6 | 80.7% | 55.4% | 79.8% |
| In 3 of the last 24 | 63.1% | 77.7% | 53.9% |
| **By precedent** | **91.9%** | **64.0%** | 77.5% |

"By precedent" asks: the last eight times that this column had gone unread for so many publishes, was the next one read in the end? It
learns each host's own rhythm, so it also serves a table that is published every minute and read every ten, where the fixed rules
fetch nothing or everything. It resumes after one query in the morning, where a streak has to be earned again.

The target was 90%. The constants were chosen on 200 hosts of the same workload. With another seed and three times the drift the rule
gives 89.4%, a miss, and the streak 92.7%.

| Pause that may be bridged, in publishes (200 hosts) | Read | Wait for nothing | Still waited for |
|---|---|---|---|
| 1 | 93.0% | 61.4% | 79.9% |
| **2** | 91.7% | 64.4% | 77.3% |
| 8 | 88.3% | 66.4% | 70.4% |
| 24 | 84.6% | 68.1% | 61.0% |

I expected precedent to handle nights: a host that reads the last day each morning has read every hour of the night before. It does, and
that would remove a fifth of the bytes that queries wait for. But it can't tell Friday from Thursday. So a pause of over two publishes and
two hours is not bridged, and the morning's first query waits for the night's hours. Most of the bytes that are still waited for are
those, and new routines' first three days. A rule that knows the week is the next thing to try. A share of 0.9 in place of 0.75 was much
worse (39% of queries), because each evening's one miss then stops the next morning.

## After a rewrite

What is hot comes from the mirror's heat, so it survives a restart. Two uses make a chunk hot. At first a chunk that was fetched ahead and
then read once counted as two, which would have had a host that only ever reads the last hour fetch all of yesterday again each night. Now
the first use replaces the expectation, and a column with a habit is hot only as far back as its recent queries reach.

A hot chunk whose hash is in a new file is only moved. The others are found by time. Matching by time alone fetched chunks after a plain
compaction, wherever a hot file overlapped a cold one. The first test of a re-sort failed because `--replace-all` makes the columns anew,
with new ids, so old and new files are matched by the columns' names.

## Notices

| Option | At 4,000 hosts |
|---|---|
| Poll the head every 100 ms | 40,000 checks a second |
| Gossip between hosts | Idle hosts would need standing links, and an untrusted peer could start everyone's fetches |
| **A request that waits at one origin** | 200 idle connections an origin |

Origins need no new messages among themselves, since each is already asked to witness every commit. The first version answered up to 20 s
late, and its tests passed, slowly: GCC evaluated the `co_await` in `while (no_news && co_await wait)` although the left side was false.

A follower does not use the host's head check. That would make a version whose chunks are not held yet the "last confirmed" one that a
refusal offers.

## Spreading

The publisher tells every origin itself, so an origin that restarts is simply told again. Its usual jobs upload all files side by side, and
then all are staged in the last moment, so with `--spread` only a few go at a time. Spread chunks are marked dead from the start and kept by their
fill's claims. So a host that crashes, or never hears the end, has nothing to remember: they go first unless a version turns out to have them.

A query shares the time column with nearly any fetch ahead. If that promoted the whole fetch, a host that asked for other columns would
wait for both. A query takes over just its own pieces instead. Before the exchange gave way to queries at all, such hosts took 2.14
floors, against 1.28 with following off.

## Against the targets

The figures are in [the manual](../docs/following.md#figures). Each is one run, where three were wanted, and only the first workload was run at
both the standard and the real size.

| Target | Result |
|---|---|
| With `--spread`, p99 at most 0.4 floors, and three times better than a cold system | 0.23 and 0.31; 3.9 times better than libtorrent at the real size |
| Over a minute, the median within 1.2 times a warm query | 1.15 |
| Other columns, at most 1.1 times the wait with following off | 0.97 |
| The morning's first query within 1.2 times a warm one | 1.19 at the median, and 1.37 for the slowest |
| The commit is not delayed | Met at the second attempt, below |

Taking two uploads at a time costs the publisher something. With 10 hosts on capped links a publish took 16.9 s against 16.0, and the last answer
came after 17.1 s against 18.7. On loopback, where processors and not links are the limit, 700 MB took 2.7 to 3.6 s against 1.7 to 2.2, and
there the last answer must come later too. Between virtual machines, where one stream is slow, it halved the rate.

The window now starts at two and doubles while that raises the total rate by a tenth. A file's turn ends with its last chunk, so the link
is not idle while origins sync. We also considered a window of twice the total rate over the best rate of one upload. It needs no
probing, but one lucky stream would keep it narrow for good, so it was not built.

| Publish, in turn on a busy machine | Plain | `--spread` | Two at a time |
|---|---|---|---|
| 1 GB on loopback, four runs | 0.9 to 1.8 s | 1.0 to 1.7 s | 2.1 to 2.5 s |
| Capped links, 10 hosts, three runs | 17.2 to 17.8 s | 17.2 to 17.8 s | |
| The same, until the last answer | 22.9 to 24.3 s | 18.3 to 19.8 s | |

The price is that a wide window leaves more to fetch at the commit. In those three runs p99 was 0.19, 0.21 and 0.45 floors, and the last misses
the target of 0.4.
