# A verdict on one table forced lost files on another

**Found.** An independent tester (a model). A disputed commit had two tables, and the tier had freed files of one. `cluster
resolve` took the whole table's history, and then allowed only the broken history of the other.

**Cause.** The check for lost files looked only at the table that was named.

**Fix.** It follows the histories that a choice forces on other stopped tables, both for the choice and for the rival that it
offers in its place (`CheckNoFilesAreLost`).

**Test.** `test_no_history_is_chosen_that_forces_lost_files_on_another_table` in tests/e2e/origin/test_returning_origins.py.

**Cost and limits.** If each side has lost files of some table, either may be chosen.
