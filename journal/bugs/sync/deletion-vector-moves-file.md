# A deleted row at the source moved its file to the table's end

**Found.** An independent tester (a model). An ASOF join then took another of two tied rows than on a fresh sync.

**Cause.** The file's new name left its place to the guess that a publish makes for corrections.

**Fix.** A sync knows by the name's stem which file it replaces, and says so.

**Test.** `test_a_file_that_loses_a_row_keeps_its_place` in tests/e2e/sync/test_sync_evidence.py.

**Cost and limits.** Files that 0.2.0 moved stay where they are. A sync into a new table gives the source's order.
