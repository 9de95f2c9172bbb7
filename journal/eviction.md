# Eviction

The hot set has to survive a sweep of three times the budget, and a new hot set has to be able to replace it.

## Policies compared

Heat is a count of uses that decays with a half-life, measured in budgets of bytes fetched. That one number spans the usual policies, so they could be compared on the real mirror with no second implementation: near zero it is LRU, and very large it is LFU (with counts capped at 16).

`build/bin/bench_eviction` draws Zipf queries (exponent 1) over 1,000 row groups, with a budget of about 150. After every 600 queries comes a sweep of 450 new row groups. With drift, the popular row groups change every 1,200 queries. The table gives the share of 4,800 queries that fetched nothing, and in brackets that of each round's first 150, which follow the sweep. It is one seed.

| Half-life | Zipf alone | With sweeps | Sweeps and drift |
|---|---|---|---|
| 0.001 (LRU) | 65.4% (65.2%) | 58.9% (43.7%) | 58.2% (41.2%) |
| 0.25 | 66.5% (66.5%) | 59.1% (43.7%) | 58.4% (41.2%) |
| 1 | 71.3% (70.9%) | 62.0% (52.4%) | 59.9% (45.9%) |
| **4** | 72.5% (71.4%) | 71.2% (70.4%) | **62.1% (54.8%)** |
| 16 | 72.8% (71.8%) | 72.5% (71.3%) | 58.5% (50.4%) |
| 1000 (LFU) | 72.8% (71.8%) | 72.8% (71.5%) | 57.1% (48.3%) |

A sweep empties LRU. LFU ignores sweeps, but under drift it is worse than LRU. A half-life of 4 is within 1.6 points of the best without drift, and is the best with it. It is also the shortest tried at which two uses outweigh a sweep of three budgets.

Segmented LRU and ARC were not tried. They need ordered lists over all chunks, which would have to be in memory or written on warm queries. Heat is a number per chunk that never needs updating as time passes, so a file can leave memory with only its lowest heat in its row.

## What counts as dead

"Its file is not in the newest version" is the cheap test, and it is wrong: after a compaction it marks exactly the chunks that carry-over is about to use. So a chunk is dead only if no footer of the newest version names its hash. The full table has 10 GB of footers, so only those that overlap the old file in time are read, and only once the budget is full. A compaction or a correction keeps each row's time. A rewrite that changes the times and keeps other chunks has those chunks judged dead, which costs at most a refetch.

The newest version is the newest that the host has heard of, not its floor. The first query after a re-sort needs the room before it has raised the floor.

## A full disk evicts nothing

At first a fill evicted for want of disk just as it did for want of budget. The history checker filled a host's disk for a second or two, and answered queries lost their chunks, against the promise that only the budget or the user removes them. Such a fill is now refused. The same run led to two more of the kind: a default budget taken on a full disk would have evicted half of the mirror at startup, and chunks not yet in the hash index could not be found while the index could not be written.

## Left as it is

Eviction runs inside the fill that needs the room. Freeing 1 GB took 0.35 to 1.0 s on a shared machine, which a host with a full budget adds to a herd query.
