# A compaction changed the order of rows

**Found.** An independent tester (a model). One of a job's files had a column of only nulls. `compact` moved it to the
end, and the day's close went from 105 to 103. It also passed a late file that landed meanwhile, and a correction that
had been merged before.

**Cause.** Files were merged with their own kind past others, except for corrections, which were guessed from the log.

**Fix.** Only neighbours are merged, and they must still be neighbours at the commit. We first meant to let partitions
pass each other. But `last(price ORDER BY ts)` ties across partitions too, so only a re-sort may do that.

**Cost.** Files whose types or partitions alternate stay apart, with a note. A compaction that meets another commit than
an append lists the table's files once more.

**Test.** The last two tests in tests/e2e/publish/test_basis.py.
