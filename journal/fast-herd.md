# The herd at 10 Gbit/s

## Problem

Six hosts at 10 Gbit/s took 2.3 to 2.5 link floors, level with libtorrent, and each spent 7 processor seconds on a GB. The goals were
1.25 floors, 0.45 of that processor time (0.6 on files that 0.3.0 stored), 2.5 times the rate for one host alone, and 0.6 of an
origin's time. [Earlier attempts](relay-cost.md) had shown no saving.

*Quiet* figures are from `python -m bench.herd.fast` on a 32-core AMD EPYC virtual machine with no other work. *Shared* ones are from a
like machine with a load of 20 to 100, with 445 MB a host on tmpfs. They are single profiles, so 0.2 s/GB between two totals means
little. *Simulated* ones are five seeds of

    herd_sim --hosts 6 --origins 3 --link 10000 --origin-link 5000 --delay 0.1 --queue 3 --cores 16 --framing 1.05 \
        --footer-bytes 300000 --scan 1400

## The roofline

| Limit | Floors |
|---|---|
| The link, with the headers of packets of 1,500 bytes | 1.05 |
| The same with the head check, the footers and the commit, about 20 ms | 1.07 |
| The origins' 15 Gbit/s, for each copy that they send | 0.67, so 1.25 floors allow 1.8 copies |
| The benchmark's two engine threads, at 1.9 s/GB for zstd files | 1.19 |
| The machine: all six hosts, the origins and the router share 32 cores | 0.23 for each s/GB of a host, and 0.1 to 0.2 for the origins |

The last is the benchmark's own, and it binds. At 7 s/GB no schedule can beat 1.8 floors there, and 1.25 needs under 4.7 s/GB with no
core ever idle.

A host daemon's stages, in s/GB (shared, three hosts, no SQL, run in turn):

| Stage | 0.3.0 | Now | Least | What is left |
|---|---|---|---|---|
| Writing to tmpfs | 0.85 | 0.74 | 0.6 | The kernel's work for each page ([the disk's roofline](mirror-writes.md)) |
| SHA-256 | 0.76 | 0.34 | 0.23 | Batches that are not full, and chunks of unlike length |
| The router and TCP, in soft interrupts | 0.40 | 0.29 | | The kernel's |
| `send` and `recv` | 0.29 | 0.23 | | The kernel's |
| Reading again to pass on | 0.19 | 0.23 | 0 | See the cache below |
| Sleeping and waking | 0.38 | 0.21 | 0.16 on one thread | Two wake-ups for each upload |
| AES-GCM | 0.16 | 0.13 | 0.13 | The hardware's |
| Copies | 0.23 | 0.17 | 0 | Around OpenSSL's records: one as it reads, and two as it writes |
| All other code of OpenSSL's, Asio's, malloc's and ours | 0.69 | 0.49 | | Spread over many small functions |
| In all | 3.95 | 2.83 | 1.8 to 2.1 | The least is `bench_relay`, which has no router and no scheduler |

## The scheduler was a limit too

Every attempt so far had blamed the processors, and so did we. But the simulator, with cores to spare, took 1.27 to 1.65 floors. The
scheduler's times were made for a floor of 8.9 s. At 0.89 s, a batch of a quarter of a second is much of the list. Hosts read the same
pieces unawares, the origins' links fill with second copies, and the first hosts read the whole list for 60 ms or more.

| Simulated | p99 | Origins' copies |
|---|---|---|
| 0.3.0 | 1.27 to 1.65 | 1.65 |
| That with batches of 30 ms, and a scan that takes no time | 1.12 to 1.15 | 1.24 |
| The same with a scan of 1,300 MB/s | 1.43 to 1.46 | 1.24 |
| As built | 1.13 to 1.15 | 1.40 |
| Without the cap on a batch's bytes | 1.20 to 1.35 | 1.66 |
| Without the short head | 1.18 to 1.20 | 1.43 |
| With an origin killed and a host paused: 0.3.0; as built | 1.72 to 1.88; 1.20 to 1.32 | |

- **A batch is capped in bytes**, at 4 MiB or a 256th of the list. That is what a quarter of a second came to at 1 Gbit/s. A host
  makes 60 requests in place of 17.
- **Row groups stay together**, in batches and in the order of asking neighbours. The third row shows why: short batches alone leave
  most row groups incomplete until late, and a scan that barely outruns the link can't catch up.
- **A list of over 128 MiB begins with a head of 8 MiB**, and the host announces itself at once. If it proves to be alone on a slow link,
  it asks for the rest in order, as before.
- **A fast host reads up to eight batches from different places.** The kernel lets one thread write to a file at a time, at about
  14 Gbit/s. Doing so on any link would make a scan that must keep the table's order wait, so it goes by the rate seen.

The price is 1.4% for 200 simulated hosts at 1 Gbit/s on three origins (1.124 to 1.140). With 300 hosts on twenty origins, 12 on
three, or 128 at 40 Mbit/s, there is none.

Two seeded fault tests then failed by a few percent. Ten seeds showed the same spread as before, which tempted us to call it noise. A
trace found [an old bug](bugs/hosts/paused-neighbours-narrow-the-window.md) instead.

## Threads: the earlier attempt cost what it gained

Its helpers shared one queue of events, so any thread took any connection's next step, and each step left the strand and came back. We
first gave it more helpers, sooner. On a machine with no idle core, waking is cheap, and this looked harmless. With idle cores:

| Shared, three hosts | s/GB | Of which waking | Gbit/s |
|---|---|---|---|
| One thread | 3.17 | 0.15 | 5.6 |
| Two threads on one queue | 3.51 | 0.28 | 6.1 |
| Up to eight | 4.09 | 0.59 | 5.4 |
| Two threads, each with its own connections | 3.09 | 0.20 | 7.0 |
| Four (chosen) | 2.83 | 0.21 | 6.9 |

The origins' links allowed 8.6 Gbit/s at most. Now each thread has its own sockets, and a *lock* takes the strand's place
(`net/transport/crew.h`). A thread drops it for TLS and system calls, and takes it again to call the scheduler itself. So there is no
second protocol between links and scheduler, which was the earlier objection to a loop for each link. A connection's reads and writes
are on one thread, so their mutex went too, and so did the guess at when a thread is busy.

## Hashing: batches beat the cache

The plan was to hash and write each chunk on the core that received it. But one SHA-256 is a chain of dependent steps, and takes
0.6 s/GB from cache and from memory alike.

| Chunks at once | Hashing, from memory | `bench_relay /dev/shm`, three shared runs |
|---|---|---|
| 1, which stays in the core's cache | 0.60 | 2.41, 2.13, 2.19 |
| 2, with the SHA instructions | 0.40 | 2.11, 2.15, 1.82 |
| 16, with AVX-512 | 0.23 | 2.09, 1.93, 1.84 |

The last was 0.27 until we fixed the order of its sums and prefetched further. Sixteen chunks are 9 MB, so the write finds them out of
the cache, and in a herd it rose from 0.65 to 0.72 while hashing fell from 0.62 to 0.36. So a chunk is handed over once, in a batch
(`net/peer/intake.h`), which also keeps a hung disk off the links' threads. It waits at most 10 ms. A small fill's chunks, and a large
one's first and last, don't wait.

conda-forge has no library that hashes several buffers, so the two compression loops are ours, and are tested against OpenSSL. It has
no BLAKE3 for C either. That would save another 0.1 s/GB, but only on new files, and their seals would change.

## Smaller changes

- An origin's reply is decrypted straight into each chunk's buffer. One thread used to copy all of it.
- 128 KiB of records are a little over two packets of 64 KiB, so each `send` ended with a short third. With `MSG_MORE`, a host's soft
  interrupts and sends fell from 0.54 to 0.37 s/GB. That run also had the new schedule, in which hosts passed on less.
- Origins read tmpfs without a change of thread.

## What gained nothing

| Attempt | Result |
|---|---|
| Passing chunks on from a cache of 32 MiB, or 64 | Reading and checking fell from 0.19 to 0.12, or 0.08, and page faults rose by as much. A request comes tens of milliseconds after its chunk, so no core's cache has it by then. |
| Slices of 512 KB between hosts | No gain in one pair of runs |
| An origin with CUBIC for BBR, sends of 64 KiB, or OpenSSL's buffers kept | Within the noise of 0.07 s/GB. Sends of 256 KiB seemed to save 0.1, and were kept. |
| Reading 260 KB ahead in OpenSSL, not 66 | No gain |

**Not built: our own TLS records** on OpenSSL's cipher. By the profile that would save up to 0.27 s/GB on a host and 0.11 on an origin.
It would meet no goal that is now missed, and we would own a security protocol. TLS in the kernel does the same, and this kernel lacks it.
Of an origin's time, 60% is the kernel's sending and reading, and 10% is AES.

## Results

Quiet, three runs each in turn, with the final threads. All nodes shared 32 cores.

| | 0.3.0 | `1fa7128a` | Goal |
|---|---|---|---|
| p99 in floors, on the files as generated | 2.19, 2.46, 2.37 | 2.02, 1.98, 2.21 | 1.25, and half of libtorrent's 2.20 to 2.69 |
| Where `publish` chooses the encodings | 2.46, 2.53, 2.31 | 1.68, 1.63, 1.68 | 1.25 |
| On prices and sizes | 4.06, 4.43, 4.08 | 3.86, 3.70, 3.58 | |
| A host's s/GB, as generated; re-encoded | 6.5 to 6.9; 6.7 to 7.0 | 6.0 to 6.4; 5.0 to 5.1 | 0.6 and 0.45 times |
| One host alone, in floors of 10 Gbit/s | 1.52, 1.60, 1.31 | 0.59, 0.61, 0.59 | 2.5 times the rate |
| Six mirrors on one real disk | 9.39, 4.07, 3.93 | 3.54, 3.69, 4.07 | Not judged |
| An origin's s/GB | 2.64 to 2.77 | 2.12 to 2.25 | 0.6 times |
| An origin killed and a host paused | 2.17, 2.18, 2.10 | 1.84, 1.80, 1.85 | 1.5 |
| Two cores a host | 3.38, 3.98, 3.84 | 3.67, 3.36, 3.51 | At most 3% slower |
| A warm small query's p99 beside the herd, over its quiet one | 2.78, 5.24, 2.97 | 4.51, 5.18, 4.23 | 3 |

One host's rate is 2.6, 2.6 and 2.2 times that of 0.3.0, and two cores are no slower at the median. Every other goal is missed, and small
queries beside a herd got worse in two runs of three.

### Before the final threads

Quiet, three runs each in turn with 0.3.0. **These are of `179e104d`, which still had the threads that share one queue.**

| | 0.3.0 | `179e104d` | Goal |
|---|---|---|---|
| p99 in floors, on the files as generated | 2.28 to 2.53 | 2.20 to 2.31 | 1.25, and half of libtorrent's 2.39 to 2.60 |
| The same where `publish` chooses the encodings | 2.39 to 2.46 | 1.87 to 2.06 | 1.25 |
| The same without SQL | 1.76 to 1.83 | 1.68 to 1.74 | |
| The same on prices and sizes | 3.71 to 3.95 | 3.79 to 4.10 | |
| A host's s/GB, as generated; re-encoded | 6.9 to 7.3; 7.1 to 7.5 | 6.5 to 6.9; 5.2 to 5.6 | 0.6 and 0.45 times |
| One host alone, in Gbit/s | 7.0 to 7.8 | 10.5 to 14.7 | 2.5 times |
| Six mirrors on one real disk, in floors | 3.11 to 3.77 | 3.39 to 4.06 | 1.25 times a plain write, which was not timed |
| An origin's s/GB, from tmpfs | 2.8 to 3.0 | 2.1 to 2.2 | 0.6 times |
| An origin killed and a host paused, in floors | 2.22 to 2.28 | 2.03 to 2.12 | 1.5 |
| Two cores a host, in floors | 3.49 to 3.97 | 3.39 to 3.92 | At most 3% slower |

That commit met no goal but the last. Where hosts are short of cores or disk, it also took more from the origins: 2.7 copies against
2.0, and 4.0 against 3.0 on the disk. We put that down to requests to neighbours, which have a window, and so slow down first.

Nothing was changed for a warm small query beside a herd. One shared run at 1 Gbit/s gave 5.6 times its quiet p99, against a goal of 3.
A lead that we did not try: [the receive windows](small-queries-first.md) are off for a download's first 120 ms, and the queue that
builds up then is taken for other links' for a second or more.

With the final threads, four hosts at 1 Gbit/s took 3.93 to 4.00 s against 4.03 to 4.14 (shared, three runs in turn). Small cold
queries were not timed.
