# ThreadSanitizer beside an engine that is not instrumented

## Problem

DuckDB and Arrow come as binaries. The sanitizer sees their locks and their calls to `memcpy` and
`delete`, but not the atomics of their reference counts and task queues. Our scan runs on DuckDB's
threads, and it is where we most want races found.

## Options

| Option | Result |
|---|---|
| `called_from_lib:libduckdb.so` | The first choice, and wrong. DuckDB's headers lock and unlock in our code what the library unlocks and locks unseen, so hosts and the engine's tests died of "unlock of an unlocked mutex". |
| No suppression | 21 reports from the engine's 34 unit tests, all about destruction after an unseen reference count |
| `race:libduckdb.so` | Not tried: it matches any frame, so it would hide every race in the scan. |
| Build DuckDB with the sanitizer | Not tried, for the time that it would add to every CI run |

## Decision

Reports go to files, and `scripts/races.py` judges each by who made its two accesses. A run of 337
end-to-end tests gave 184 reports and none was ours. A small program with three races and a lock-order
inversion gave four, all ours.

It misses a race between our code and a library's access, and one in memory from DuckDB's own
allocator.

## On the way

With DuckDB's calls no longer ignored, `cluster up` hung in `fork`: fork handlers took more than the
64 locks that the sanitizer can track in one thread. It now calls `_Fork`, which runs no handlers, so
deadlock detection could stay on.

A later run gave eight reports that were judged ours, all between a scan's constructor and its first
read on another thread. DuckDB's task queue orders those. The scan now passes through an atomic of its
own there, in preference to a wider rule that could hide real races.
