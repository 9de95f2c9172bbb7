# A compaction carried hours past a sorted day's pieces

**Found.** An independent tester (a model). After a re-sort and a correction, a plain compaction gave a symbol's hours
as 9, 10, 14, 15, 11, 12, 13. A correction with a newer column drew all later files in front of older ones.

**Cause.** Other files could pass a re-sorted one. And a correction stopped other files, but its own group could pass
them.

**Fix.** A plain compaction passes no re-sorted file, and a group with a correction passes nothing.

**Test.** `test_a_compaction_carries_nothing_past_a_sorted_piece` and `test_a_correction_draws_no_later_file_to_itself`,
in tests/e2e/publish/test_corrections.py.

**Cost and limits.** Where two writers alternate, one's new files may no longer join its merged file of the night
before. An order that a compaction has already changed stays so until those hours are published again.
