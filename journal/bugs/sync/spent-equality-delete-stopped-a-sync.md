# An equality delete that applied to no file stopped a sync

An independent tester (a model) found it. The refusal came before sequence numbers were looked at, and advised the
rewrite that had just been done. Such a delete now counts only while an older file is left in its partition, or under
another partition spec.

Test: `test_an_equality_delete_counts_only_while_an_older_file_is_left` in tests/e2e/sync/test_sync_iceberg_v3.py.
