# The version floor

## The problem

A host must never give an older version as the latest than one it has already given. Checking the head when a query
starts is not enough: a query can pin version 1, wait on a fill, and finish after another has answered from version 2.
`test_a_slow_latest_query_that_is_overtaken_runs_again` stages exactly that, by holding the origin's reply.

So an answer is *released* just before its first byte, by one durable compare-and-raise of the floor. That much was
fixed by the design. The choices below were settled by reasoning about orders of events, and then staged in
`tests/e2e/host/test_host_versions.py`. The rejected options were not built.

## When to release

When the engine has its first batch: fills are durable by then, and no byte has left, so an overtaken query can still
run again unseen. Releasing at the last byte would need the whole result in memory. The cost is that a long result can
still be streaming version 1 after version 2 was released. Its sequence number is the lower, which is why answers carry
one: order is that of releases, not of arrival.

An overtaken query runs again, five times in all. What it fetched stays held, so the next run fetches only what is new.
A test that publishes during every fill shows the refusal after the fifth.

## The floor moves while the query runs

An origin vouches that the head descends from the floor *as it was when we asked*. By the release, another query may
have raised the floor to a version between the two. Comparing numbers would be enough, unless the origins went back in
time in between, which is the one case that the floor exists for.

| Option | Outcome |
|---|---|
| Compare numbers only | Wrong after a restore: version 5 of a new history passes over version 4 of the lost one |
| Run again whenever the floor has moved | Safe, but a query on the newest version is repeated because a slower one finished |
| Ask an origin again | It vouches for today's head, which under frequent publishes is no longer the one we read |
| **Follow parent hashes from our root down to the floor** | Needs no trust, and no network when the floor is the parent |

Past 64 parents, or if a root can't be had, the query runs again. The walk happens outside the release lock, and the
floors are read once more under it.

## Five seconds

The limit is a budget of waiting, shared by all of a query's tables, whose heads are asked for at the same time. It is
not a deadline from arrival, because a statement may resolve a table after a long fill, and would then be refused with
every origin healthy.

## Named versions and expiry

To a fill, an expired version looks like a lost file, and only the catalog can tell them apart. The host asks it in
three places: when a token's root is not held, when a fill for a named version has something to fetch, and after a fill
found a blob on no origin. The second means that an expired version is refused at once, and not only after the origins
have swept it. The question runs beside the fill and gives up after a second, since named versions must work without a
catalog.

## Storing it

The floor is the one thing on a host that can't be refetched. It must never go down unnoticed, and a warm query can't afford a sync.

### Two checksummed copies

| Option | Outcome |
|---|---|
| A second SQLite database | Not built. SQLite treats a damaged or deleted log as one that ended early, so it would roll back to an older floor without an error. |
| One file, replaced by rename | Not built. One bad sector would stop latest queries, and it needs free space, which a full disk lacks. |
| Two copies, overwritten in place one after the other | Chosen. A raise took 0.4 to 0.7 ms on a shared machine. |

A release waits for both copies. With only the first written, losing it would leave a valid but lower floor. With both, either copy alone is at least every release.

Two absent copies could mean a new host. The floor is made before anything else in the folder, so a mirror or a database with no floor beside it means that the floor was lost, and latest queries are refused until the user accepts that.

### Sequence numbers are leased

Each release has a number, and storing each would be a sync per query. The floor stores the end of a block of a million, and a restart skips to it. A release that moves no floor takes under a microsecond.

### What the simulator found

At startup the floor synced the newer copy and then overwrote the other. That is not enough after a failed sync and a kill: the newer copy reads back, the second sync succeeds, and the disk never has it. A cut during the overwrite then left no valid copy, in 3 of the first 100 seeds. Startup now writes the newer copy again before it relies on it.

## What was wrong at first

- Any "denied" from the network was passed on as an error. That included a *server* that showed a host's certificate,
  which is no origin at all. It is now stale, like silence.
- `accept-history` forgets which version each number meant. A root that was held from before never got its number back,
  so `TABLE@1` failed offline even after it had been read again. A test of the whole sequence found that the first fix
  did nothing, as the mirror skipped roots that it already had.
- `--at tick@3` on a query of `ticks` would have been ignored, and the latest returned. A number that is named for an
  unread table is now checked.

## Cost

With the floor unmoved a release touches no disk. On a 32-core machine shared with builds (load average 24), `/v1/resolve`,
which is the head check and the release alone, had a median of 0.69 ms over 300 calls on loopback. A warm query of one
row group had 3.7 ms, and 3.2 ms at a named version.
