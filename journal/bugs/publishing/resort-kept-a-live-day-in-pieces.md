# A re-sort left a live day in pieces, or lost to a merge

**Found by** an independent tester (a model).

**Showed as** 30 sorted files from 30 batches in which a column was null in turn. A re-sort also failed if a live merge
took its files first.

**Cause.** A re-sort took only files with one Parquet schema together, so not even a merged file and the small ones
after it.

**Fix.** In a live table it gives files the table's columns, as a merge there would. It starts again up to three times,
since a row is merged twice at most. A plain compaction now falls back on the older files after a deletion too. A re-
sort beside a job that never stops deleting from the same files can still fail.

**Test.** tests/e2e/publish/test_closing_a_live_day.py.
