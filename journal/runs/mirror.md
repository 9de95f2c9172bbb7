# Runs of the mirror, and the power-cut simulator

These runs were made during development, so the code has changed since. [Performance](../../docs/performance.md) has the current
figures.

## Speed

`build/bin/bench_mirror` times the mirror alone, without network or SQL. These are from a 32-core AMD EPYC virtual machine with ext4, shared with other work (load average about 50).

| Measure | Time |
|---|---|
| Commit after the last of 2,000 chunks of 500 KB that came at 1 Gbit/s | 3.4 ms |
| Claiming 1,200 held chunks | 0.03 ms |
| Reading and checking them (600 MB) on one thread | 65 ms |
| Claiming them after a compaction | 8 ms |
| Carrying them over afterwards, on one thread | 1.1 s |
| Making room for 400 MB when the mirror is full for the first time, and from then on | 76 ms, 5 ms |
| Claiming one held row group; a release that moves no floor | under 0.001 ms each |
| A release that raises the floor | 0.4 ms |
| Storing 1,000 footers durably | 310 ms |
| Verifying 1 GB | 630 ms |
| Evicting 1 GB | 1.0 s |

| With 2 million tiny chunks held | In 1,050 files | In 37,500 files |
|---|---|---|
| Size of the database | 53 MB | 59 MB |
| Restart, and read one row group | 11 ms | 200 ms |
| The background scan after it | 8 ms | 180 ms |
| Commit of about 2,000 more chunks | 8 ms | 11 ms |
| Evicting a 64th | 370 ms | 720 ms |
| Verifying everything | 2.9 s | 9.8 s |

`build/bin/bench_eviction` compares eviction policies; its results are in [the page on eviction](../eviction.md).

## The power-cut simulator

`src/sim` runs the shipped mirror, floor and lone origin over a file system in memory, SQLite included.

- At a cut, each unsynced write to a block and each unsynced change to a folder survives or not, whatever their order. Blocks can tear between sectors. Syncing a file does nothing for its name.
- Writes, syncs and other calls fail at random. As on Linux, a failed sync marks its blocks clean, so that they read back and are never written.
- A trial is 40 random steps on one disk. It is cut before every call that writes or syncs, and after every step. Now and then it goes on from a cut, or from a killed process with its page cache, so that faults pile up.

After each cut it checks the raw state, without the check on read:

| On a host | On an origin |
|---|---|
| Every bit and every file's row has the right bytes behind it | Every named blob has the right bytes |
| A fill is there whole or not at all | Every kept version has all its blobs |
| Nothing confirmed or pinned is gone | The head is not below any that was given out |
| The floor has not gone down, and no sequence number comes again | No database is damaged |
| After a restart, exactly the blocks that are held stay allocated | |

`make test` runs 8 seeds of each. `make power-cuts` runs 400. With `ARGS="--first-seed 5001 --threads 24"`, at commit `aac9e3d`, that took 87 s:

| Workload | Cuts | Failed calls | Kills | Restarts from a cut | Violations |
|---|---|---|---|---|---|
| Mirror and floor | 345,825 | 5,695 | 1,981 | 2,024 | 0 |
| Origin | 355,024 | 5,529 | 2,035 | 2,173 | 0 |

A failure names its seed, step and call. To run it again: `make power-cuts ARGS="--only mirror --first-seed 74 --seeds 1"`.

The simulator does one operation at a time, so it does not cut races between threads, and it does not cover etcd or a tier of several origins.
