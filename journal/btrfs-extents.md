# The disk budget on btrfs

**Problem.** btrfs frees an extent only when no file uses any of it, and a file's count of blocks falls at once. Chunks that were written
back together shared one extent, so a much-used column kept all its evicted neighbours. `du` and the host both saw nothing.

| Option | Verdict |
|---|---|
| Refusing to start on btrfs | It is the default of several distributions, and hosts that run there would not survive the upgrade |
| Counting by `statvfs` | It can't tell our space from others', and would evict what frees nothing |
| Rewriting what a file keeps at each eviction | It mends old files too, but an eviction then writes as much as is kept, on a disk that may be full |
| One write-back for each chunk | Neighbours share a block, which belongs to the later one's extent and so keeps all of it |
| **Whole blocks and shared blocks apart** | Chosen. A chunk's own blocks are written and started alone, and then the block that it shares with the one before. |

Only the last was built. A kept chunk now holds on to two blocks of its neighbours at most, as on ext4.

| Space taken, by `statvfs` | Budget | Before | After |
|---|---|---|---|
| 24 columns in chunks of 40 KB | 12 MB | 43 to 49 MB, in this case and the next | Under 14.4 MB, the test's limit |
| In chunks of 2.4 KB | 12 MB | | The same |
| Generated ticks | 40 MB | | 39 MB |

**Cost.** Up to three writes and two starts of write-back for a chunk, and more extents. It is done only where `statfs` says btrfs, since
other file systems take large batches faster. We did not time it. Files that 0.3.0 wrote keep their extents until they are evicted whole.

Test: tests/e2e/mirror/test_budget_on_btrfs.py, which skips without `mkfs.btrfs` or the right to mount.
