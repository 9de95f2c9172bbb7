# Workers

## The problem

One `SELECT` could end the daemon by overflowing the stack, and another never looked at its interrupt flag. `memory_limit`
was not a cap: with 64 clients that had stopped reading, a host limited to 1 GB held 3.8, and a 65 KB table or 30 MB of
parameters took a host to two to four times its limit. [The cap](memory-cap.md) that we had could only refuse allocations,
by replacing `operator new` and guessing from return addresses which of them were safe to fail.

## The shape

| Choice | Rival | Why |
|---|---|---|
| One query to a process | One shared worker, restarted after a crash | A shared worker takes down answers that are already streaming, which can't start again. It also can't say whose memory is whose. Not built. |
| Fork from a template | Start the program for each worker | `lacuna-core --version` alone takes 55 ms, with 139 libraries. Forks also share the template's 9 MB of private pages. |
| The template is started afresh, by `exec` | Fork it from the daemon before the keys are read | It must be replaceable later, when the daemon has keys and threads. One path serves both. |
| The worker reads the mirror's files | The daemon sends each chunk | That would add two copies and a round trip to every chunk. It remains the path for a chunk that fails its check, since only the daemon can repair it. |
| The worker encodes the answer, and decodes inputs | Arrow batches cross to the daemon | Then the daemon handles only bytes, whose size it knows. |
| Cancelling kills | A message, and a kill if that is ignored | No second path, and no listener in the worker. The next query pays for a fork and for parsing its footers again. |
| Measure resident memory, and kill | `RLIMIT_DATA`; a control group for each worker | The first counts address space, of which the allocators and stacks take several times what they use. The second needs delegation that most hosts lack. Neither was built. |

The worker's parent exits at once, and the daemon is a subreaper. So the daemon learns which signal ended a worker, and a
template that is killed takes no query with it.

The allocator hooks stay, since DuckDB offers them, and they make a sort spill where it would otherwise be killed.
`operator new` is no longer replaced. The other two replaced symbols became patches when the engine came to be built from
source.

## What it costs

The target was at most 5% more time, or 0.3 ms on the smallest query, and 20 MB more when idle. `python -m bench.query_cost`
has two builds take turns, query by query. The old one is d2c3c71, and the new one is that with only the workers and the
executor added. These are medians in ms, new and old, on a shared machine at a load of 78 to 95, with the mirrors in memory.

| | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Idle, MB | 93, 92 | 93, 92 | 93, 91 | Met |
| Warm, 300 row groups | 38.1, 38.4 | 21.5, 19.6 | 26.6, 26.9 | Met in two runs |
| A herd of four | 267, 252 | 202, 194 | 402, 413 | Met in two runs |
| Cold, on loopback | 186, 167 | 113, 101 | 106, 96 | **Missed**, by 10 to 12% |
| One row group | 4.78, 4.35 | 3.84, 3.29 | 4.19, 3.69 | **Missed**, by 0.4 to 0.55 ms |
| `SELECT 1` | 1.64, 1.28 | 0.93, 0.71 | 2.03, 1.64 | Met in one run |
| 20 columns as Arrow | 505, 471 | 269, 282 | 496, 450 | Met in one run |

The idle figure counts shared pages once. The sum of the three processes' resident sizes is much larger.

The first version waited for the daemon four or five times in each query, and added 0.45 ms to `SELECT 1` and 0.73 to
`count(*)` (one run, at a load of 38, in which cold and herd queries took the same time in both builds). Then:

- A worker no longer waits for the head check, or for pages and footers that it has already parsed. It only notes their use,
  and a failure fails whatever it sends next.
- The daemon writes the stats at the end of a JSON answer, so the worker need not ask for them.
- The worker says that it is done before the engine frees the query.

`count(*)` then added 0.13 to 0.46 ms. What is left is three round trips: to resolve, to start the fill and to release. Each
wakes two threads, which is slow on a loaded machine.

### A second look

The cold figure above was a median of nine queries, of which only the first lacked footers. With footers held, a later run took 101 ms
in both builds. The gap is on an empty host, which the benchmark now times on its own. A trace of the worker showed 10 ms between the
daemon's having 6.5 MB of footers and the first order for a chunk: one thread faulted in a buffer, received them and moved them, before
several could parse them.

These attempts took turns with 9f30f78 on a shared machine at a load of 30 to 60, with the mirrors in memory. Times are medians in ms.

| Attempt | Query | Before | After | 9f30f78 | Kept |
|---|---|---|---|---|---|
| The worker reads footers from the mirror's files, in several threads | Cold, empty host | 110 | 102 | 88 | Yes |
| The same, in another run, without the time of the fill | Cold, empty host | 39.6 | 34.6 | 23.1 | |
| The worker spins for 0.15 ms before it sleeps on a reply | One row group | 3.83 | 4.03 | 3.65 | No |
| The query's own thread checks the head, and not a helper | One row group | 3.01 | 3.03 | 2.72 | Yes, as it is less code |

In that second run the whole query took 140 ms before and 146 after, so the gain is within this machine's noise. Sending the likely roots
with the job would save a round trip, but would not start the head check any sooner, so we did not build it. A profile of the small
query is flat, apart from decompression and switching threads. What is left on an empty host is a second hash and parse of each footer
(about 25 ms of processor time, on up to 16 threads), and a new worker's first page faults (about 6 ms).

`python -m bench.query_cost release baseline --herd 4 --rounds 120` then gave these medians in ms, at a load of 44 to 80. Each cell has
this build, 9f30f78 and the baseline, db32b6b. They differ in much besides the workers.

| | Run 1 | Run 2 | Run 3 | Target, against 9f30f78 |
|---|---|---|---|---|
| Idle, MB | 96, 78, 78 | 96, 78, 78 | 96, 78, 78 | Met, at 18 more |
| Start | 184, 105, 105 | 181, 137, 106 | 200, 135, 128 | None |
| Cold, empty host | 167, 158, 304 | 289, 264, 364 | 254, 236, 402 | **Missed**, by 6 to 9% |
| Cold, footers held | 160, 123, 255 | 200, 211, 334 | 107, 107, 229 | Met in two runs |
| Warm | 41.1, 40.2, 40.9 | 68.9, 67.2, 72.9 | 42.2, 43.3, 45.3 | Met |
| One row group | 4.19, 3.97, 5.13 | 4.58, 4.37, 6.12 | 4.93, 4.64, 6.12 | Met, at 0.21 to 0.29 more |
| 500 of those in a row | 1798, 1427, 2431 | 2130, 1715, 3102 | 2265, 1932, 3122 | **Missed**, by 17 to 26% |
| `SELECT 1` | 1.74, 1.56, 1.87 | 1.62, 1.50, 1.64 | 2.05, 1.86, 2.18 | Met |
| 20 columns as Arrow | 596, 589, 687 | 1110, 778, 793 | 742, 644, 673 | Met in one run |
| A herd of four | 347, 389, 488 | 478, 820, 765 | 312, 526, 603 | Met |

The loop is a sum, so we take it to count each wait for a core that a median leaves out. A start is slower since the template loads the
program a second time. The S3 client and the PostgreSQL server add no thread to a host, and Arrow already loaded the AWS libraries at 9f30f78.

## Clients that stop reading

A stalled query holds a process, a queue of batches and its chunks. No setting makes 64 of those small. Running a query
again and skipping what was sent needs a repeatable order, which SQL does not give. Writing every answer to the disk would
turn `FROM ticks | less` into an export. So an answer waits in its worker while that harms nobody, and is spooled when it
does. Only when the spool is full too is the query ended. Spooled blocks carry a hash, since a damaged disk must not change
an answer.

With the 64 readers of 110 MB of CSV each and a limit of 1 GB, small queries were answered, and the daemon held 241 MB with
all 64 still listed as running. With answers half that size and 8 threads, all the processes together peaked at 735 MB, and
then held 299. The test has 24 readers at 400 MB, measures all the processes from outside, and reads every
answer to its end.

## Who is killed

The first rule that we wrote down was "the largest". But the largest may be an honest sort that has begun to answer, beside
a runaway that has not. A query that has sent nothing can start again, so those go first, and one that was crowded out
waits for the other large ones before it does. Six medians that each fit 400 MB alone, started together beside a histogram
that never fits, are all answered.

## The fuzzer, and the history checker

`python -m torture.fuzz_host` calls random functions with extreme arguments, nests SQL and JSON deeply, and damages requests
and Arrow streams, under a limit of 500 MB. In three runs of 3,263 requests in all, each got a reply, all 5,808 queries of a
bystander were answered rightly, and the processes together peaked at 465, 482 and 460 MB. It is not guided by coverage. The
first two runs crashed no worker, so we added calls that parse nested text, and the third crashed five queries.

The history checker has the fault `kill_workers`. A run of 45 s with only that fault, on 8 hosts, checked 8,081 answers and broke
no rule. Twelve kills hit a running query, and one of those queries was refused as `worker_lost`.

Such a refusal could be a fault. A query counted as answering from its release, though its first bytes were still in the worker. With three
clients and a kill every 0.3 s, 64 of 1,279 kills refused a query of which the client had seen nothing. A query can now start again until
its first block reaches the daemon, and is then released again. Of 914 kills after that, none refused such a query and three cut an
answer that had begun. The other 60,241 answers were right.

A later run of the fuzzer sent 2,832 requests, of which 17 crashed a worker. All 3,369 of the bystander's queries were answered, and the
processes peaked at 463 MB of 500. The inputs at the top of this page peaked at 451 MB of 500 (the table), 412 of 512 (the parameters), and
728 and 769 of 1,000 (the readers). The disk was short, so 7 to 9 of the 64 readers found the spool full and were ended.

## The soak

The first soak asked a default host about 13 small queries a second, and published and evicted after each 200.

At first a busy worker lived for good. Over 33 minutes the processes together went from 158 MB to between 194 and 242, and
stayed there from the sixth minute on. That run ended when its libraries were replaced under it. The growth was the worker's, and
we take it to be the allocator's arenas for 32 threads. A worker that has grown is now replaced after five minutes, which also
bounds any leak in the engine.

With that, a soak of 44 minutes and 33,765 queries had no failure, but the daemon itself did not level off. [Its caches were the
cause](growth.md), and it now does.

## What went wrong

- The existing tests of the memory cap passed at once, for the wrong reason: they read the daemon's peak, and the engine was
  no longer in it. They now sample all the processes from outside. The benchmarks had the same blind spot.
- The first soak after we stopped waiting for the engine's clean-up had one query fail in 6,000, and it did not print the
  reply. We could not reproduce it in 13,000 more. Reading the code, we found that a thread of the engine could let go of a
  fill just as the job ended, so that its note reached the next job. That is fixed, and it is only our best guess at the cause.
  It has not come back in 68,051 queries of three clients beside publishes and evictions, nor in the 29,459 of the hour's soak.
- Arrow starts a thread when it is loaded, so the template had two when it forked. It is now told not to.
- The time zone database is loaded at first use, and a failure falls back to UTC. In a worker that can open no file, that
  would have given wrong offsets with no error. The template loads it beforehand.

## Known limits

- A worker can read other workers' spill files, since all share one folder. It would take a fault in the engine that SQL can exploit.
- `threads` bounds one query. Sixteen large queries at once can run sixteen times as many threads.
- Queries wait for a worker in the order in which they came, so a small one can wait behind a burst of large ones.

## Details as of 0.2.0

Near the limit, the daemon normally kills the largest worker that has not begun to answer. A worker may make only the
system calls that queries need.
