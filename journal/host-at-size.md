# A host with millions of chunks: indexing and `status`

With 9.5 million chunks held, a small cold query straight after a large fill took 22 s, and `lacuna status` took 3.2 s.

## The index of hashes

A commit [only logs](presence-store.md#the-hash-index-is-written-later) where its chunks are, and the index takes them later. Past 131,072 logged changes, the next writer indexed all of
them, however small it was. That was the 22 s. Bounding its share is not enough by itself, since it would still wait behind the background's transactions, of 65,536 changes each.

| Change | What it is for |
|---|---|
| A writer indexes only as many changes as it adds, outside the lock of transactions, and a small one none | The 22 s. The backlog stays bounded, since large writers keep it from growing. Small ones join in past 8 million. |
| A round takes the whole backlog in the order of the hashes, and not of the log | Each page of the index is written once in a round. In the log's order, every transaction touched pages all over it, which is why they had to be large. |
| So a transaction has 4,096 changes, and waits for up to 10 ms while a query wants the database | A query waits for one short step |
| The backlog is a few sorted vectors in place of a tree | 24 bytes a change in place of about 80, and one sort at a start |

These landed together, and were not timed one by one. The log now stays until its round ends, so a kill repeats that round.

## The picture

`status` draws each table. It loaded every file's excerpt, which describes every chunk, only to learn which column each leaf belongs to. A row now has a hash of that layout, and one excerpt serves all
files with the same one. That left 0.43 to 0.53 s. I had expected the walk over the bits, but a profile showed 70% in matching 120 names against 120 for each file. That is now shared too, by files between which no column was
added or renamed.

It still tests a bit for each row group and column of a file that is partly held, so it is not constant. Rows that 0.5.0 wrote have no hash, and cost as before until they are next saved.

## Figures

Files of 16 row groups and 120 columns, filled a thousand at a time, in memory on a busy machine. The small query fetches 1,520 chunks.

| | Before | Now |
|---|---|---|
| 1.9 million chunks: the small query after a fill | 6.3 s | 0.07 to 0.12 s |
| 9.5 million | 22 s, in an earlier run | 0.12 and 0.16 s, and up to 0.22 s for the next four |
| 9.5 million: `status` | 3.2 s, in that run | 0.12 to 0.19 s |
| 9.5 million: a start after a kill with a backlog, and then the small query | | 0.6 to 1.2 s, and 0.5 to 0.6 s |

The large fills cost what they did: 85 processor seconds for the first, against 87.

**Not mended.** With such tiny chunks, a start with a tenth less budget evicts everything, and holds up a query for 7 s at 1.9 million. It did so before too, in 9 s. I did not find the cause.
