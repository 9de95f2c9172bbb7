# Flaws in the fixes for moved and gone rows

**Found.** An independent tester (a model). `files --prefix --names` listed a merged file with other days, which
`--remove-list` then took, and `compact --prefix --sort-by` sorted it. The advised `--allow-duplicates` doubled a job's
renamed files, and the first advice for a removal took whole later days. `--copies take` brought back a removed file
that had been put away. A new correction with the bytes of the one in force was dropped beside another. A table's own
export made it forget its upserts and rollbacks. And a sync put renamed or rewritten rows after newer ones.

**Cause.** Each fix was tried on its own case, and not beside the other jobs.

**Fix.** `--names` refuses such a file, and a compaction leaves it. `--leave-moved-rows` does only what it says, and is
offered first for a removal. Bytes that had a name outside the scope are no copy. The two corrections fail as
`duplicate_key`. Both kinds of note last through `--replace-all` with an export.

The tester then found three more. `--copies take` took any earlier state of the open file, and now takes only the one that
is leaving. A window with `--allow-duplicates` lost a new day's file that equalled a removed one, and now takes it if that one
still lies in the folder. One list's flags settled another's doubts, and now count only if each list has them. Their tests
come just before the last four.

**What failed.** Putting all of a sync's new files last was worse than the bug that it fixed, so we undid it.

**Test.** The last four tests and `test_a_prefix_finds_merged_rows` in tests/e2e/publish/test_moved_rows.py, and
`test_a_sync_keeps_a_closed_file_before_the_open_one` in tests/e2e/publish/test_whole_rows.py.
