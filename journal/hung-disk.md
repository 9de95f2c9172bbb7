# A host whose disk hangs

**Problem.** While a host's disk finished no write, one query that fetched stopped everything else. `timeout` did nothing, and
`status` and queries of held chunks waited as long as the disk did. We saw it with `fsync` and `pwrite` made to wait, and
with an ext4 that was frozen by `FIFREEZE`. The second found a cause that the first did not.

No thread can be called back from the disk. So there are two rules: whoever needs no write shares no lock with a writer,
and another thread replies for a query that can't end.

| What waited | For | Now |
|---|---|---|
| `status`, and any file, page or number that was not in memory | The presence database's one connection | A second connection reads |
| Every latest query | The floor's lock, held over its save | A change is saved from a copy, and shown once it is durable |
| The same | One lock over all releases | Releases take turns by table, and partners count |
| A held column of a file whose excerpt another query had widened | The save of that excerpt | A query waits only if the saved excerpt lacks its own columns |
| A look at held chunks | The lock that keeps chunks from moving | It is taken only if some are not held |
| Any query that needed a new worker, even `SELECT 1` | `mkdir` of the worker's spill folder | Eight folders are made at startup and reused |

## Reading beside a write

| Option | Verdict |
|---|---|
| Each table's totals in memory, for `status` | It leaves every query after a restart waiting, and `t@3` too |
| A second connection in SQLite's usual mode | It needs a `-shm` file, which is mapped, outside the file seam, and one more inode to find on a full disk |
| **The `unix-excl` VFS** | Chosen. The log's index is on the heap and other processes stay locked out. The simulator's VFS needed 60 lines for the same index. |

A commit shows to the reader only after its sync, so nothing counts as held sooner than it did. The cost is a second page cache of up
to 2 MB, which each commit empties. We did not time that.

## Versions on both sides of a compaction

A query of the version before a compaction held all its chunks, in the newer file, and still waited. We had put that down to the
copy back. It was one of four waits.

| It waited because | Now |
|---|---|
| A small copy was made before the answer | Only a fill that must write anyway copies first |
| A search by hash first applied the log of places to the index, on the writer's connection | The log's changes are also in memory, and the search uses the reader. So do peers' searches, and a full disk needs no path of its own. |
| A move held the lock against searches over its whole transaction | It takes that lock once it is durable, to change memory |
| A chunk that was leaving for another file did not count as held, so a query of the *latest* version set out to hold it again | It counts as held until the move is durable. It is held in one file or the other whichever way that ends. |

## Ending a query

A cancelled query gets two seconds to end by itself, so that a client which hears of the end normally finds its room and
its worker free. After that the reply is sent for it, and the connection is closed, since its handler can't take another request. Replying at
once would save those two seconds, and cost every timeout its connection. A fetch may still make its pin after it was reported as timed out.

## The worker's folder

Landlock can only allow a folder that exists. Allowing all of `spill/` would let one user's worker read another's rows. Waiting a while
for the `mkdir` and then doing without would add that wait to every query, and fail a query that spills on a disk that is only slow.

On the frozen ext4, with two queries stuck, two held queries timed out and `SELECT 1` and `explain` had no reply in 6 s. With the folders
ready, each took under 0.1 s.

## Limits

After eight stuck queries, a frozen file system stopped new workers again, [until workers needed no folder](bugs/hosts/workers-opened-their-own-files.md).
tests/e2e/mirror/test_sick_disks.py now freezes a real ext4 and a real btrfs, and reads held chunks after 80 queries have timed out on them. A read that the page cache can't serve waits for the disk in any case. So does a query that must first
save a definition, or put files out of a full cache.

Tests: tests/e2e/host/test_hung_disk.py, `ReleasesTest` and `DesksTest`.
