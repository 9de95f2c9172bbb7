# A large result's way into an analyst's tools

**The goal is missed.** It was the best rival's time on local files, and half of it for Polars and numpy. Large results now
arrive two to three times sooner, and still take two to six times as long as the best rival.

Unless they say otherwise, figures are from a 32-core virtual machine that was shared with builds and tests, at load averages of 25
to 100. Compare only neighbours, and trust processor time more than the clock. `python -m bench.results` times it all.

## The problem

One thread in each of the worker, the daemon and the client copied every byte in turn, which gave about 1.2 GB/s. pandas and Polars then
copied it again to join the batches. Yet the engine decodes 400 MB of eight numeric columns in 14 to 19 ms.

| 400 MB as Arrow, ms | Before | Now | Best rival, in the later run |
|---|---|---|---|
| Numbers to pandas | 470 | 157 | 27, ArcticDB 6.11.1 |
| Numbers to Polars | 313 | 137 | 28, ArcticDB |
| Numbers to numpy | | 112 | 45, ArcticDB |
| Text to pandas | 527 | 175 | 340, Polars 1.44.2 |
| Text to Polars | 552 | 192 | 56, Polars |
| Nested columns to Polars | 578 | 184 | 67, Polars |
| An aggregate through `scan_polars` | 163 | 65 | 28, Polars |
| The same in the analyst's DuckDB | 108 | 79 | 22, DuckDB 1.4.3 |
| One symbol's week (8 MB) to pandas | 28 | 19 | 4, ArcticDB |

Each is the median of three, with the systems taking turns. The load was 42 before and 28 after, which flatters the later column.

On a quiet 32-core machine, 1 GB of numbers took 314 ms to pandas, 260 to Polars and 264 for a streaming aggregate. Polars on the files took
225, 63 and 57. That was at 179e104d, which had 16 chutes, and lacked the two steps marked † below. The table above lacks those two as well.

## The roofline

Processor milliseconds for a GB, from a small C++ program:

| Step | One thread | 16 threads |
|---|---|---|
| Copy into memory that is already there | 44 | 130 to 170 |
| Into fresh private pages of 4 KiB, and later free them | 590 + 190 | 880 to 1,030, + 210 |
| Into fresh private huge pages | | 226 + 5 |
| Into one shared `memfd`, and free it | 920 + 350 | 3,800 to 4,300, + 330 |
| Into a `memfd` for each thread, map it in the client, and free it | 610 + 190 + 230 | 1,030 + 220 + 260 |
| Through sockets into fresh huge pages | 357 | 860 to 950 |
| Through pipes, by `vmsplice`, into the same | 140 | 380 to 710 |

Sixteen threads write 60 to 75 GB/s, or 42 into fresh huge pages. Decoding gives 21 to 28 GB/s on all cores. So a decoder that wrote
straight into the client's huge pages could reach about 20 GB/s. ArcticDB gets 15 to 21, and Polars 11. **ArcticDB's time is about the roofline, and half
of it is out of reach for Parquet on the benchmark's machine.** Sockets add as much processor time as decoding takes, so the limit of this design is about 12 GB/s.
Queries that follow each other on a mostly idle machine took 68 to 104 ms, or 4 to 6 GB/s. Of that, 17 to 23 ms pass before the first batch.

## The options

- **Shared memory** was the plan, and lost on the table above without being built. Linux gives it no huge pages by default, so saving the copy costs
  more than the copy. A column in one piece needs one file, which 16 threads filled at 4 GB/s. Its pages would also be charged to the host's
  control group for as long as the client kept them.
- **`vmsplice`** saves one copy. But the sandbox would have to allow a call that pins pages, and a stopped client would hold pages that the
  worker goes on to reuse. Not built.
- **Decoding in the client** is the only way to the roofline. It needs a compiled wheel, gives up the sandbox, and serves only plain scans.
- **Several sockets from the worker to the client** is what we built. [The host's API](../docs/host-api.md#chutes) has the protocol.

## Chutes

The daemon makes them after the answer has been released and has begun, and passes one end of each over the query's own connection. So there is no name or
ticket for another user to guess, the worker needs no new system call, and nothing is left when either side dies. The client can send the worker only
a size and a layout. The end still comes from the daemon, with the count of rows, so a missing parcel raises. A worker that had been taken over could
now exchange descriptors with its own user's client, which it could not before.

The client asks for each parcel, and a chute takes all that has queued up. So parcels grow by themselves when Python is the slow side. Rows that nobody asks for
go through the daemon as before, where they can be spooled. A result that is left in a notebook, or a client under Ctrl-Z, therefore still frees its worker.

Python's threads read each column of fixed width into one private mapping, which grows by `mremap`. That is the layout of Arrow, numpy, pandas and Polars alike,
which matters because `sql()` does not know which will be asked for.

pandas gets a copy. Until 8caf80e1 it shared the memory too, and we trusted its copy-on-write. That was wrong: a write to `frame.ts.astype("int64")`, or through
`Series.array`, silently changed the Arrow table. Read-only memory would turn those writes into errors, in programs that work with 0.3.0. Arrow's own copy takes
23 ms and 60 ms of processor time for 400 MB, or 270 ms where the huge pages are fresh. Copying on threads of our own was no faster.

Only text differs. Polars converts it to views at 8 ns a value, and Arrow's own cast took 125 on slices. Converting on our threads could deadlock with Polars' pool, which
calls a lazy frame's source. So the worker makes the views, from when the client knows that it wants them.

## Each step

400 MB of numbers to Polars, as the median in ms.

| Change | Without | With |
|---|---|---|
| Chutes, at a load of 100 and of about 55 | 426; 271 | 178; 135, on four |
| Sharing the columns with pandas, in the client's processor time | 252 | 173 |
| `from_arrow(rechunk=False)`, for 96 MB in 92 batches | 6.1 | 0.5 |
| Our own builder for numbers and text, in the host's processor time | 544 to 614 | 502 |
| † Waking only the tasks that the queue has room for, on 700 MB, three sittings | 145, 166, 242 | 113, 168, 184 |
| † Parcels of 8 MiB and not 2 for a streaming aggregate in Polars, likewise | 243, 274, 239 | 239, 176, 177 |
| Huge pages in the client, for queries that follow each other | 319 | 262 |
| The same with 1.2 s between them | 121 | 189 |

The last is a cost that we keep. The benchmark's machine gives free huge pages back to its hypervisor, and each then takes 5 ms to fault in. The rivals' allocators keep the
pages of the last run, which a benchmark frees and an analyst does not.

Two more changes rest on reasoning alone, since the noise was larger than any gain. The sending thread puts its own task aside when a batch is ready. And
row groups of over 131,072 rows may fill 512 MiB while the first is awaited, since only two of a million rows fit in the queue.

## What failed, and wrong guesses

- **More chutes are not better.** On a full machine 16 took 262 ms, 8 took 227 and 4 took 178. A stream now has four, and a whole result eight.
- **Chutes from 2 MiB** made 2.5 MB take 21 ms and not 16. At 5 MB they were even, so they start at 4 MiB.
- **We blamed wake-ups** for a seventh of the profile. It was the kernel's page allocator, for the sockets' buffers and the worker's faults.
- **The worker's allocator.** Huge pages cut its faults from 15,000 to 1,800, and the time by about a tenth. That is not worth what it would do to `memory_limit`.
  Never purging changed nothing.
- **A batch that was a slice of a parcel** was copied from the parcel's start, which gave wrong rows. It took a table with text whose row groups were no multiple of a batch, and
  its test found it before it was merged.
- **One row** took 55 µs more of the client's time. Dropping two context managers from each read leaves 20, of about 4 ms.

## What is left

An aggregate in Polars spends 120 of its 175 to 220 processor ms on the aggregate, so a source in another process can't match it. `host.sql` sends only the totals.
Half of the week's time is the engine's, before its first batch. The command line and the PostgreSQL port use no chutes.

## Datasets

DuckDB hands a dataset its filter as a pyarrow expression, which has no attribute for its tree. Its text quotes no names, and Substrait fails on zoned nanoseconds. But
it pickles as an IPC file whose metadata lists its nodes, with typed values, so we read that. Each value is cast to its column's type, or else the test stays in the client.
NaN and nulls in a set follow Arrow's rules. A test compares 300 generated filters with pyarrow's own answers.
