# A full origin never caught up, and so freed nothing

**Found** by an independent tester (a model). It stayed at `no catalog` after missing 1,800 commits, and a drop freed
nothing on it.

**Cause.** More than 64 records had to go to disk before the ledger took them, and only an origin with the catalog
sweeps.

**Fix.** What the disk has no room for waits in memory, at about 1 KB a commit.

**Test.** `test_an_origin_catches_up_on_a_full_disk`.
