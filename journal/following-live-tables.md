# Following a live table

[Streams](streams.md) have since taken over the new rows. Rounds remain for what frames do not bring.

## The problem

A follower answered every notice: a heartbeat, a root, each level of pages, footers and chunks, and a run of each followed query.
At 20 to 100 versions a second it would never rest. The goal is a tenth of a core and 5 requests a second, while 100 channels
each commit every second, and at any time of the day.

## Rounds

A round costs about a dozen requests, however many versions it covers, so a host makes one in 4 s. It tells its origin in the
heartbeat to keep news of the head back until then. Leaving the table out of the heartbeat would have cost a new connection for
each round, and the news of spreads. A watcher or a subscriber ends the rest at once.

Sending pages, footers and chunks with the notice would make a round one request, and allow several a second. I did not build it.
Skipping saves more than requests: most small files are merged before a round sees them, and a host's cost is mostly for each file.

A table that is not live saves up 32 rounds, so a job of several commits is still followed at once.

## A followed query grows with the day

`WHERE ts >= today` examines every chunk of the day in order to find the few that are new. Running it over only the new rows would
never fetch the merged files. So it now runs for a hundredth of the time. The rounds in between compare two trees, and fetch of each
added file what the query last read of the newest ones. The price is that partials lag by up to that rest, late in the day a
minute or two, and the next query computes them.

On a host with a subscriber, the follower took 17% of the processor time: each query made it compare trees, learn from a new publish and
fetch what that query was fetching. A live table's publishes are now its rounds.

## What each step gives

`bench.live --scenes idle idle_late`, with five columns and 500,000 rows a second. The machine was shared, with a load of 60 to 150 on
32 cores. The day's end is 2,300 files of 20 row groups, which have a row each, so it has a real day's chunks but not its bytes.

| | Cores | Requests a second |
|---|---|---|
| Rounds, with no merges | 0.11 | 3.1 |
| Rounds and merges | 0.041 | 3.0 |
| The same, and the query rests | 0.028 | 2.8 |
| The day's end, with no merges, and the query in every round | 0.27 | 2.9 |
| The day's end, with merges, and the query rests | 0.057 | 2.8 |

Before that, the day's end took 0.51 cores. Over a third was a lookup by hash of every chunk, only to count the bytes that were fetched
ahead. It now asks only about those that are not in place. I then spent three runs on why the rest did nothing: the benchmark had
left its table not live.

These are with three origins. With more, a round's footers and chunks each take a request to every origin that is needed to cover its files.
