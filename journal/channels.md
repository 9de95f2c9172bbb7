# Channels: each row once, from a writer that stays connected

## Problem

A feed had to write Parquet files and name them so that a retry could be told from new rows. Equal batches counted as duplicates, and nothing
said how far a source had been read. Each append was a version with about ten pages, so 100 feeds made 2.3 million versions in a trading day.
The goal is 1 s from `write` to a follower's answer at p99, of which the writer should take a quarter.

## Where offsets live

Only D was built. The others' costs are arithmetic.

| Place | Cost | Trouble |
|---|---|---|
| A. The catalog, beside the head | 100 more keys, or 5 KB more in each write and ledger record | Recovery, backup, restore, rollback and drop each need a rule for them |
| B. Notes in the name index | Two or three more pages for each version | `--replace-all` starts that index afresh, and reading one takes three requests |
| C. A new field of the root | 40 bytes a channel in each root | A new format, which hosts of 0.3.0 can't read |
| **D. Properties of the root** | As C | It must be bounded, so a table has at most 1,000 channels |

With D an offset is part of the version, under its token. Backup, restore, expiry, drop and a lost catalog needed no code, and a rollback four
lines. Even a publisher of 0.3.0 passes the properties on.

## One stamp

We began with a writer's id, an epoch for shutting out and a sequence number for retries. But a group of batches that is refused is sent again one by
one, and a late copy of the whole group would then have passed for the first of those. So each commit draws a random *stamp*, and names the one
before. If the channel has the new stamp the commit has landed, if it has the old one it lands now, and otherwise the writer is shut out. Opening is
the same step without a file. There is no id, epoch or sequence, no receipt, and no rule about what else the table has been through.

Two things needed care. A busy writer moves its stamp faster than a newcomer can name it, so a newcomer that loses once takes a turn and drafts
on whatever it finds. And a rollback brings back an old stamp, which a late copy could follow again, so it draws new ones where they have moved.

Files of channels skip the rules on names and duplicates, and leave no notes on their contents. Those notes are keyed by hash, so each would have
rewritten another leaf of the name index. The files' names rise with the version for the same reason.

## One version for many writes

[Batches](batches.md) rejected this, since a token would no longer name one publisher's commit. A writer needs only a token that has its rows. So the
writes that meet at the origin are one `DraftChange()`, and only if that fails is each tried alone. Such versions are at least 50 ms apart, which adds
25 ms to the mean wait and bounds what ledgers, expiry and followers must do.

`lacuna append` stays. It takes finished files, with their names, folders and the rule on duplicates, which a channel has not. Both go through one
request, one queue and one drafter.

We did not send small files with the commit. It would save the upload's one or two round trips, but puts every row through one origin, and each
file's sync inside the batch, where all wait for it.

## Bad batches

If every `write` returned at once, a wrong type would be raised by some later call. If each were sealed at once, it would cost 7 ms, where a batch of
one row now costs 0.06 ms. Nearly all refusals follow from the schema, so a writer waits only for the first batch of each. A refusal that comes later
stops the queue until it has been reported. Otherwise the offset could pass the batch, the process die, and nobody ever learn of the lost rows.

Python runs `lacuna feed` as a child, and has no extension module. The package stays pure Python, and our Arrow never meets pyarrow's in one process.

## Round trips

`python -m bench.writers`, with the nodes' data in memory, on a 32-core machine with a load of 60 to 100 from other work. With 9 origins and 100
channels that each write 5,000 rows a second, one run gave a p50 of 0.076 s and a p99 of 0.12 s, at 20 versions a second. A batch cost its writer
6.6 ms of processor time, and the origins 11 ms.

With six origins at three sites 60 ms apart and 12 channels, the waits are round trips. Each row is one run, and etcd's leader was wherever it fell.

| After | Until written, s | To confirm, s | p50, s | p99, s |
|---|---|---|---|---|
| The first version | 0.48 | 0.75 | 1.59 | 1.97 |
| The origin witnesses beside the others, and begins its last read once enough have answered | 0.60 | 0.55 | 1.59 | 1.99 |
| Origins move to their own site's member of etcd | 0.49 | 0.54 | 1.43 | 1.92 |
| Channels' writes are drafted without a new read (two runs) | 0.30 | 0.52 | 1.05, 1.06 | 1.31, 1.39 |

By the last row, a writer also no longer asked whether the origins had its file, which is one round trip.

- Copying pages took three round trips where one was due. Witnesses that were given up after 100 ms took their connections with them, so the next
  request began with a handshake. They now get as long as the last read takes anyway.
- The second row gained nothing in all. That showed that an origin chose its member of etcd by a hash, and so mostly at another site.
- A read of etcd is two round trips, and whoever asks during one waits for the next as well. So each of a commit's four reads cost up to four.

About 17 round trips are left: one or two for the upload, one to the origin, two behind the batch before, one for pages, up to four to follow and
write etcd, and eight to confirm. A quarter of a second therefore needs sites within about 10 ms. Going much lower needs reads that overlap, or voters
that are sent the record and don't read it, and each changes [the rule of recovery](recovery.md).

## Wrong guesses

- **A writer kept its sealed file when the table changed under it.** A table that had just been given a sort order then got an unsorted file. The
  batch is now sealed again.
- **We took any Arrow table to be writable as Parquet.** Polars' categories are dictionaries of string views, which Arrow refuses.
- **A batch without rows was thought harmless.** Before there was a table it failed, and the next `write` was blamed. It now creates the table.
