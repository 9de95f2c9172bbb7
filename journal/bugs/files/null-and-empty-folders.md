# Two partitions were taken for one

**Found.** An independent tester (a model). Equal bytes in `k=/` and in the folder of nulls counted as the same data, and
the second file was left out. So did `k=7/` and `k=007/` in the command that made `k` text.

**Cause.** A note kept the hash of no text for both a null and an empty text. Folders were compared in the table's types
before the change.

**Fix.** The two have hashes of their own. The hash that 0.2.0 noted matches either, since a folder job would otherwise
bring back what was removed there. Folders are compared in the types that the command gives.

**Tests.** tests/e2e/publish/test_publish_places.py.
