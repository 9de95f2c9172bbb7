# A copy of a folder of 0.4.0 deleted the original's objects

**Found** by an independent tester (a model). An upgrade is rehearsed on a copy of an origin's folder, a table is dropped
there, and the original's only copy of it is deleted.

**Cause.** [A copy is told by its folder's birth](copied-folders-deleted-objects.md). 0.4.0 recorded none, and an empty record
fitted every folder.

**What failed.** Every object has its time in its name, so at first a folder with no record kept the objects that were named
after it was born. Another independent tester (a model) copied a folder twice to one place. That copy is older than the objects
of its second pass, and a drop there deleted all four. Times of files can't settle it either: after `cp -ru`, they are all as
an original's could be.

**Fix.** A list of objects that does not name this very folder is given up whole, and the origin borrows those objects. The
record has moved from a file of its own into that list. Otherwise a copy that had once been started would keep its record
through the next pass, and vouch for the original's list.

An object that was waiting for its deletion has no stub to be borrowed by, and every upgrade would have left some behind for good.
So its entry stays, under a loan that is never marked. That gives no right of its own, but a take-over finds it.

**Cost.** An upgraded tier deletes none of the objects that 0.4.0 wrote until its operator sets `bucket_taken_over`, which is a step of
the upgrade. A tier that shares its folder with an older one that still runs can't take that step, and keeps them. Each origin
writes one empty mark for each of its stubs, in the background.

**What it broke.** A stub could not be copied until its object had been borrowed. So an upgrade during an outage of the bucket
stopped repair, as an independent tester (a model) showed. Such a stub is now copied as a stranger, which its new holder borrows for itself.

**A lead beside it.** One failed read of the record of the path counted as a move, and made the origin borrow everything. It now takes
four failures over 1.2 seconds. That has no test.

**Tests.** tests/e2e/bucket/test_copies_of_old_folders.py. One showed that an upgraded original deletes its objects by itself.
It now sets `bucket_taken_over` first.
