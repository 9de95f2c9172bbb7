# A writer that was opened before its table added a column of row numbers

**Found.** An independent tester (a model) opened two writers. One made the table, and the other's first frame had been filtered.

**Cause.** [The batch that creates a table stores a doubtful index](unnamed-index-was-dropped.md). The writer went by what it had seen when it was opened.

**Fix.** While it has seen no table, it looks again before it decides on such an index. We first meant to look in `flush`, but that must keep to its timeout
while the origins are away.

**Cost.** One more read of the head, for such a frame only. If the origins don't answer, the index is stored, which loses nothing. Two first batches at the
same moment can both count as the first.

**Test.** `test_a_writer_that_was_opened_before_its_table_goes_by_that_tables_columns` in tests/e2e/feed/test_frames.py.
