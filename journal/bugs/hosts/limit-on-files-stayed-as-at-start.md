# The limit on files stayed as it was at the start

**Found by** an independent tester (a model). A host that started while others had the disk's inodes held at most 1,024 files until
its restart. That came with [the limit itself](sick-disks-stopped-hosts.md), which was worked out once.

**Fix.** A host that is past its limit measures again, with one `statfs`. Like the default budget, the limit only grows.

**Test.** `test_inodes_that_others_had_at_the_start_are_used_once_free`.
