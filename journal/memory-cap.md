# The memory cap

## The problem

With `memory_limit` at 512 MB, an ASOF join over five times that peaked at 563 MB. We took it for a small miss, to be
fixed by giving DuckDB a smaller share. Then we tried queries that its own limit might not count at all.

| Peak MB, with a limit of 512 | Before | After |
|---|---|---|
| ASOF join of 2.6 GB | 572 | 456 |
| `median` of 150 million numbers | 2,472 | refused at 244 |
| `mode` of 30 million | 3,750 | refused at 410 |
| `histogram` of 20 million | refused at 2,638 | refused at 473 |
| One string of 1 GB | 2,072 | refused at 77 |
| 2,048 strings of up to 800 KB at a time | 1,720 | refused at 466 |

One run each, on a busy machine, before the pool was squeezed as described below.

DuckDB counts its buffer pool. It does not count the vectors and strings that expressions make, the standard containers
inside aggregates, or what the allocators have been given back and keep. The ASOF join's excess was of the last kind: returning
that memory was all that it took.

## Options

| Option | Trouble |
|---|---|
| A smaller share for DuckDB | No share is small enough for a `median` |
| A control group, or `RLIMIT_DATA` | The first kills the host, and all its queries. The second fails our own allocations too, and counts address space. |
| Only a watch that stops queries | A vector that doubles passes the cap between two looks |
| **Look at resident memory before DuckDB allocates** | Needs hooks in two allocators and in `operator new` |

Only the last was built. Each thread looks once for each megabyte that it asks for. As a rule, only a request of a megabyte or more can
fail, and in `new` only if its caller is in DuckDB's library, since our own code is not written to survive that. Growth by
small pieces is caught by the query's own thread, every 2 ms.

## What went wrong

The first version could only return memory or refuse. At 320 MB it refused a window that had been answered before. Near
the cap, what the pool does not count is now charged to it, so it spills sooner, and that window peaks at 268 MB. A
`count(DISTINCT)` of 100 million numbers is still refused at 320 MB, and answered at 512.

At first a block of any size could fail. With three greedy clients, a host died within a minute, and would not do so
again. Failing blocks at random showed a way: DuckDB makes a small vector in the destructor of an aggregate.

Without that, a histogram that fitted reached 1,098 MB of 700, as DuckDB copied it in one step that can't be interrupted.
So a small `new` fails too, if the same caller has been seen at four looks in a row.

We first enforced limits from 256 MB, and an existing test of a sort failed there. The program takes about 75 MB, and one
thread's sort 134 MB and more, so limits under 320 MB now only shrink the caches.

The query that is refused is the one that asks for memory at the cap, which need not be the one that holds the most.
Queries are spared for their first 30 ms, unless they ask for a large block.

## Since then

The engine has moved to [worker processes](workers.md), which the daemon kills at the limit. The hooks in DuckDB's allocator
remain, to make it spill in time. `operator new` is no longer replaced.
