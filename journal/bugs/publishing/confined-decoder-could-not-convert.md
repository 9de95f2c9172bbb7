# A confined decoder could not give files the table's columns

**Found by** us, within an hour of the change that caused it.

**Showed as** live merges that all failed if their inputs' types or columns differed. No release had it.

**Cause.** The decoder may no longer open files, and the engine wrote each converted copy to a path.

**Fix.** The engine writes to a file that is open already.

**Test.** `test_files_whose_columns_differ_are_merged_in_order` in tests/e2e/publish/test_live_merges.py.

**A wrong step.** We first told the engine of such files at the first conversion, while other threads were opening their inputs. About one
decoder in ten then ended early. None of 59 did once that was done as the engine starts.
