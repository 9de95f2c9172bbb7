# Copied folders at the same addresses deleted the original's objects

**Found** by an independent tester (a model). A drill starts a copy of a tier's folders at the same addresses and paths
while the original is off. It drops a table, and the only copy of the original's history is deleted.

**Cause.** An origin knew its place only by its address, its path and its machine's names.

**Fix.** It also records when its folder was born, or its inode where the file system keeps no such time. `cp`, `rsync` and
`tar` can't carry that time along, so such a copy only borrows. We had wrongly taken every copy for a perfect one.

**Cost.** An origin whose folder is restored file by file borrows its own objects. If all are, those objects are deleted
only with `bucket_taken_over`. [A folder of 0.4.0](copy-of-an-old-folder-deleted-objects.md) has no such record.

**What no fix can reach.** An image of the disks has every bit of the original. While the original is off, the image sees
just what the original would see after a restart, in its disks, its network and the bucket. So a rule under which a
restarted tier ever deletes an earlier object lets the image delete it too. A counter in the bucket only tells the
original afterwards. Versioning in the bucket, which the manual asks for, still has the object.

**Tests.** `test_copied_folders_at_the_same_addresses_and_paths_only_borrow`. The image is an expected failure in
tests/e2e/origin/test_open_tier.py.
