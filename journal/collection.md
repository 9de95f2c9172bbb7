# Freeing space

## Problem

A sweep races with publishes that reuse a blob: a rollback, a retry, files staged on another machine.
And to a sweep, a catalog that was lost or restored looks like a table that needs less.

## Options

These were weighed on paper; only the last was built.

| Way | Trouble |
|---|---|
| Free what has been unreferenced for a while | A publisher or origin paused for longer commits a version whose files are gone. |
| Reference counts | Every commit and expiry updates three copies of each count, and one lost update is permanent. |
| An epoch stamped durably on each copy | Safe, but a write for every blob of a rollback, and a restored catalog repeats epochs. |
| **An epoch, with stamps in memory** | |

A sweep (1) starts noting which copies anyone touches, (2) changes the table's epoch, (3) reads what is
needed, and removes the rest unless it was touched. A commit reads the epoch, touches its copies, and
moves the head only if the epoch is the same. One that read the epoch before step 2 is seen by step 3
or starts again; one that read it later touches after step 1. A crash ends the sweep along with its
notes, so nothing need be durable, and no clock is involved. With step 2 taken out,
`ARollbackThatRacesASweepIsWholeOrRefused` found a version with a missing blob in three runs of three.

That keeps versions whole, but a slow import could still have its uploads freed and be told to send
them again. So uploads and claims also take a durable *lease* for their publish, which its commit
ends. Only an abandoned lease waits for a timer, on the monotonic clock, and no promise rests on it.

## Not trusting the catalog

"Nothing refers to it" frees nothing. A blob also needs an explanation: its lease has ended, or the
table has expired a version. The expiry must be in a majority of ledgers first, or a lost catalog would
bring back versions without their files. If even the ledgers go back, as when a lone origin's
databases are restored but its blobs are not, a root newer than the head stops the sweep.

One gap remains. A lease is deleted at the first survey after its commit, usually within a second. If
the catalog and every ledger are lost in that second and not restored for seven days, that commit's
files look abandoned.

## A wrong guess

A failed sync of a folder first marked every blob in the call as damaged, old copies too. Opening the
folder can fail just for want of descriptors, and a lone origin would then have disowned good files.
Now only names that no sync has covered are in doubt, which also saves a sync on every claim.

What a table needs is now [counted from the differences between its versions](upkeep-by-differences.md). The epoch and these rules
are unchanged.
