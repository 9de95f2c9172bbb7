# Reasons, races and locks

Three habits had spread until nobody could check them. Reasons were some 240 string literals, compared by spelling.
Asking several servers was written four times. Most locks outside the mirror did not say what they guard.

## Reasons

| Option | Outcome |
|---|---|
| A bare `enum class` | Not taken. A node of another release may send a name that this one lacks, and the user would be shown "unknown". |
| Literals that a `consteval` constructor checks against a list | Not taken. It catches typos too, but nothing can switch on a reason or find its uses by symbol. |
| An enum inside a class that can also carry a foreign name | Taken. PostgreSQL's SQLSTATEs and the simulators' findings travel as foreign names too. |

The price is that a new reason rebuilds everything: about 30 processor-minutes.

## One race

The four places have different rules, and those stay with them: which origin is next and when it may be asked again,
when etcd is probed, what makes a quorum, and which chunks a slow read gives up. What they shared was the loop that
starts requests, waits for the next event, decides that it is over, calls off the rest and waits for them. That loop is
where a request was once sent twice. It is now `net::Race`, with hedging and a quorum's lingering built on it. A batched
read uses only the loop, since it hedges chunks and not whole requests.

Two clusters ran side by side, one on each commit, and took queries in turn. Every answer was checked. The machine had
32 cores and a load of 47 to 69. Each figure is the mean of seven runs' medians.

| Change | Query | Before | After |
|---|---|---|---|
| `net::Race` | One row, with a head check through three origins and etcd; 1,000 a run | 6.82 ms | 6.89 ms |
| `ChunkDecoders` split from `RowGroupReader` | A warm, filtered scan of 4 million rows; 300 a run | 14.13 ms | 14.16 ms |

The first three runs all showed the race 2 to 5% slower. With the two clusters started in the other order, it was faster
in three runs of four. So this method can't see a change under about 3%.

## Tests that race a timeout

To find them, each unit test of `base`, `net`, `mirror`, `origin`, `fill` and `host` was run while its process was frozen
at random with SIGSTOP. Freezes of up to 0.5 s failed none. With freezes of 2.5 s, three tests of the tier's client failed:

| Test | Failures in 20 | Cause | Now |
|---|---|---|---|
| `OwnerThatWasOnceSlowStillGetsItsCopy` | 6 | The freeze passed for 2 s of an origin's silence | An injected clock leaves stalls out. None in 40. |
| `MetadataComesBackCheckedWhateverItsSize` | 1 | A ping timed out after 1.5 s | The test gives pings an hour. None in 40. |
| `LinkTooThinToLookAliveStillFinishesAChunk` | 2 | It needs 5 s of running time, and got less than that in its 40 s | Unchanged |

Sockets' timeouts, batched reads and the end-to-end tests still run on the real clock. Replacing `Clock` itself would
reach them all, but Asio's timers and every `wait_for` would have to follow it.

## Locks

The analysis found no data race. It can't follow a lock that is handed to a callee to release, one that a thread holds on
behalf of its helpers, or a vector of which only some fields change. Those few functions are marked `LACUNA_UNCHECKED`,
each with its reason. The two shared mutexes guard bytes on disk and no member, so they are not annotated.
