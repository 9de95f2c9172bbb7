# Writing chunks, and reading them back

## Problem

At 10 Gbit/s, a profile gave writing and syncing 1.0 of a host's 6.8 processor seconds a GB, and reading back for the scan 0.8. One
writer at a time had each file. We expected direct writes, and a scan that takes the verified buffer, to remove most of that. Neither was built,
for the reasons below.

## The roofline

A bare program wrote 1,000 chunks of 556 KB at sparse, unaligned offsets, synced them, and read them back. Four threads unless it says otherwise; seconds a GB, one run each,
on a machine that was quiet at the time.

| | Files | Write and sync: processor | Wall | First read: processor |
|---|---|---|---|---|
| tmpfs, `pwrite`, one thread | 1 | 0.55 | 0.55 | 0.31 |
| No lock of ours | 1 | 2.15 | 0.71 | 0.38 |
| **A mutex for each file** | 1 | 0.61 | 0.58 | 0.35 |
| | 16 | 0.64 | 0.16 | 0.36 |
| Buffers aligned like the file | 16 | 0.58 | 0.14 | 0.34 |
| Writing through `mmap` | 1 | 1.94 | 0.94 | 0.26 |
| Reading through `mmap` | 16 | | | 0.64 |
| ext4, `pwrite` | 1 | 0.49 | 0.77 | 0.11 |
| **With write-back started at once** | 1 | 0.49 | 0.46 | 0.08 |
| | 16 | 0.44 | 0.48 | 0.10 |
| `O_DIRECT`, whole blocks only | 16 | 0.25 | 0.74 | 0.81 |
| The same, 16 threads | 16 | 0.43 | 0.88 | 0.90 |
| The same, with the blocks that neighbours share buffered | 16 | 0.81 | 1.01 | 0.89 |
| `O_DIRECT` after `fallocate`, 16 threads | 1 | 0.58 | 1.11 | 0.78 |

The rows in bold are what the mirror does. In a real cold query, `pwrite` took 0.6 s a GB on tmpfs and `pread` 0.38. On ext4, `pwrite` and write-back took 0.56,
and `pread` 0.18. The syncs after the last chunk took 2 ms on tmpfs and 7 to 13 on ext4. So both stages are within a tenth of a second a GB of the bare program, and what
is left is the kernel's: on tmpfs, taking, charging and listing a page for every 4 KB.

Those figures are from a pipeline that ran at 11 Gbit/s. At 21, more threads meet at the kernel's lists of pages, and on tmpfs `pwrite` took 0.8 s a GB and `pread` 0.5, of 3.3 in all.

| Option | Why not |
|---|---|
| No lock for each file | The lock is the kernel's, on the inode. Ours only makes the others sleep where they would spin. A queue behind it could not pass 14 Gbit/s for one file either. Chunks of several files in flight are the cure. |
| `O_DIRECT` | It saves 0.2 s a GB, took half as long again on this disk, and leaves nothing in the page cache. The next query, and every peer that comes a little late, would read the disk. |
| io_uring | Not timed. Buffered writes would do the same work on the kernel's threads, away from the cache that has the bytes. For direct ones it gives a deeper queue, and 16 deep was slower than 4. |
| The scan takes the verified buffer | The scan is in another process, so that needs shared memory, and must hold each row group until its last chunk comes, in a herd's order. It could save at most the `pread`: 0.1 to 0.2 s a GB on a real disk, and 0.35 to 0.5 on tmpfs. |
| The scan maps the file | Slower, and the bytes could change after their check |

## What changed

- **XXH3 uses AVX2** where the processor has it. The shared library is built for SSE2, and runs at [under half the speed](one-host-speed.md). It was 2% of a cold query, and
  6% of the worker's part.
- **More files stay open.** A written file is synced before it is closed, and only 64 were kept. With 2,000 chunks in 250 files, in no order, as from peers, that made 1,768 syncs on the
  threads that receive. With 512 open it made 258. The times were 0.88 to 1.21 s against 0.65 to 1.03, on a busy disk. A host now keeps a sixteenth of its limit, up to 1,024.
- [Noisy doubles are stored in a form that is cheap to decode](encodings-by-seconds.md), which saves about 1 s a GB.

For 1,024 tiny files, starting write-back on all before syncing any made no difference: 0.20 to 0.27 s, against 0.21 to 0.23.
