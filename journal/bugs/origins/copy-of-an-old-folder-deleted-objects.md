# A copy of a folder of 0.4.0 deleted the original's objects

**Found** by an independent tester (a model). An upgrade is rehearsed on a copy of an origin's folder, a table is dropped
there, and the original's only copy of it is deleted.

**Cause.** [A copy is told by its folder's birth](copied-folders-deleted-objects.md). 0.4.0 recorded none, and an empty record
fitted every folder.

**Fix.** Every object and loan has its time in its name. A folder with no recorded birth keeps those that were named after
it was born, and borrows the others. So a copy borrows all that it came with, and an original keeps what it wrote.

**Not chosen.** Taking every old folder for a copy is as safe, but then no upgraded tier would delete an older object until
an operator set `bucket_taken_over`. Comparing files' times of birth and of writing misses `cp -r`, which resets both.

**Cost.** An origin that joined later borrows the objects from before it joined. If all of an object's holders did, it is
deleted only with `bucket_taken_over`. So is every older object on a file system without times of birth. A copy that was made
under a clock that is behind keeps the objects of that last stretch.

**Left.** A copy that is refreshed in place is older than the objects that its second pass brings, and so can still delete them.
An independent tester (a model) showed that: a drop on the copy deleted all four of the original's objects.
It is open, with an expected failure in tests/e2e/bucket/test_open_folder_copies.py.

**A lead beside it.** One failed read of the record counted as a move, and made the origin borrow everything. It now takes
four failures over 1.2 seconds. That has no test.

**Tests.** tests/e2e/bucket/test_copies_of_old_folders.py.
