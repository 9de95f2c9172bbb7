# Idle priority for bulk work

## Problem

Beside a herd at 10 Gbit/s, a warm small query's p99 was 3 to 11 times its quiet one. It is about ten hand-overs between threads, and each
could wait a time slice for a core. [Stopping long queries](small-queries-first.md) helped only after their first 250 ms, did nothing about the daemon's own
work, and left cores idle. The goal was twice the quiet wait, with no harm to a fill on a machine that other programs keep busy.

All runs here were on a virtual machine of 32 cores and Linux 7.3, at a load of 30 to 130. Even the quiet p99s are therefore two to three
times the medians. `python -m bench.herd.fair --cases beside` times it on a quiet machine.

## Options

A model passed a query through six threads beside eight busy ones on four cores. These are p50 and p90 in ms, for two sizes of query.

| Setting | 1.5 ms of work | 3.75 ms of work | Verdict |
|---|---|---|---|
| None | 1.6, 4.0 | 6.3, 8.4 | |
| **Bulk threads at `SCHED_IDLE`** | 1.6, 1.9 | 3.9, 4.7 | Chosen |
| At `SCHED_BATCH` | 1.6, 4.1 | 4.8, 6.4 | Little gain |
| With slices of 20 ms | 1.6, 1.7 | 3.9, 7.4 | Good only while the query needs less than its fair share |
| The query's threads with slices of 0.3 ms | 1.7, 2.2 | 16.4, 17.1 | They lose the core after each slice. |

We had hoped for one of the last two, since they need no rights and starve nothing.

## Choice

Idle priority has three dangers, and `base/deference.h` has an answer to each.

- **It yields to every other program.** A watcher reads the threads' times every 50 ms. If they waited for cores twice running while bulk work had
  under 60% of them, it gives the priority back for a while. One look was not enough: it fired at the start of a herd, when threads wake on the same core.
  A thread that only measures its own lateness should not do, since the scheduler serves an idle thread promptly as long as it mostly sleeps.
- **A thread can't return without a right.** So a node that lacks it never leaves its priority, and stops long queries as before.
- **An idle thread may hold a lock.** Whole threads of the daemon can't be idle: those that receive and store take the scheduler's lock and the mirror's.
  So a thread is idle only inside a *section* that hashes, or encrypts or decrypts and calls its own socket. That costs two system calls for about 256 KB. A long
  query's worker is a process, and is idle as a whole.

Three things can still make a query wait for idle work, until the watcher acts: the allocator's locks, a small *cold* query's connection that shares
a thread with a large one, and a partial that a long query has claimed.

A query that has the host to itself never changes its priority. An origin's head checks shared event loops with its large replies, so those replies
now move to loops of their own, which start when they are first of use. We did not time that part by itself.

## Results

Two hosts of four cores fetched 668 MB and took its totals. One of them also had a small query for the latest version, and one for a named
version, every 10 ms. Waits are p50, p90 and p99 in ms, over four herds in turn. Origins were unchanged.

| | Latest | Named | The herd, s |
|---|---|---|---|
| Quiet | 3.9, 6.8, 10.7 | 1.8, 2.6, 4.7 to 6.4 | |
| Stopping long queries, as in 0.5.0 | 8.9, 18.0, 32.5 | 2.3, 8.7, 16.1 | 1.93 |
| That and idle priority | 8.7, 16.7, 27.8 | 2.1, 8.0, 13.5 | 2.16 |
| **Idle priority alone** | 5.1, 14.8, 25.9 | 1.9, 4.9, 12.3 | 1.65 |

We had expected the two to add up. Our guess is that a stopped scan leaves its cores to the transfer, which then fills the links' queues.

With the origins' loops too, five herds at a later time gave 4.2, 11.5 and 18.9 for the latest version, against a quiet 3.4, 5.7 and 9.3. Two
more settings for the threads that write chunks and read them for peers changed less than the noise: idle priority gave 4.2, 10.7 and 19.3, and slices
of 20 ms 4.5, 10.1 and 16.7. Those threads hold the file's lock, so they keep their priority.

With four busy programs on each host's four cores, a herd beside small queries took 1.5 to 1.6 s. The program without idle priority took 1.9 to 2.0, but it also had
slower sums, so this shows only that nothing starves.

## What is left

A query for a named version now takes about twice its quiet wait at p90. One for the latest takes 7 ms more than that, where it takes 4 more when all is quiet. Its head check waits in the links'
queues: during a herd, an origin's connections had round trips of 2 to 12 ms, and its own link held up to 3.4 MB. The benchmark's links are plain queues, and
only hosts with small queries narrow their windows towards the origins. A fair queue on the origin's link, such as `fq_codel`, should remove that part. We did not try it.
