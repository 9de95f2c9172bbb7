# `expire` could not make room on a disk with no byte left

**Found.** An independent tester (a model) filled the origins' disks with another file.

**Cause.** Uploads leave a reserve, but other programs don't. An expiry must be in the ledgers before anything is freed, and
those could not grow. The manual and the error both gave `expire` as the remedy.

**Fix.** Each origin keeps a file of 1 MB. When a write to its ledger or its own catalog finds no room, it gives up an eighth
and tries again. It does not give up all, since whatever filled the disk may still be writing. The file is made whole once
4 MB are free.

A second independent tester (a model) used it all up with queries of a time, so only a change to a table takes any now. An
origin that starts on a full disk takes a part too.

**Test.** tests/e2e/origin/test_full_origins.py.

A third used it up with 16 new tags, since a tag changes its tables too. The write now says what it may take, by what it
does to the value before it (`spending.h`): half for whatever adds, a quarter more to remove a tag or release a keep, and
the rest only for an expiry, a drop or a sweep.
