# A retry was refused after a compaction and any deletion

**Found.** An independent tester (a model). It failed as `retry_undone` though the deletion was in another partition.

**Cause.** For a merged file we asked only whether the table had had a deletion or a rollback since.

**Fix.** The merged file's footer gives the part's rows, which are compared with the file's. The history still decides for
rows that were re-sorted with others.

The same tester saw a retry with `--based-on` fail once that version had expired, as 0.2.0's did. The version is now needed only to
make a new commit.

**Test.** `test_a_merged_correction_is_undone_only_by_a_deletion_of_its_own_rows` and the next, in tests/e2e/publish/test_publish_retries.py.
