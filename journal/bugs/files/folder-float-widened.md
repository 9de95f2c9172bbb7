# A folder's value was pruned after its column widened to DOUBLE

**Found.** An independent tester (a model). A row from `strike=97.3/` showed 97.3, but `WHERE strike = 97.3` lost it.

**Cause.** The bounds had been made from the text as a `FLOAT`, and widening kept them. The scan read the text as a `DOUBLE`.

**Fix.** A column that widens from `FLOAT` gets new bounds, with its folders' values read again. Tables that 0.2.0 widened
had [a bug of their own](widened-folder-value-changes.md).

**Test.** `test_a_folders_float_is_found_after_its_column_has_widened` in tests/e2e/query/test_pruning_rules.py.

**Cost.** That one publish rewrites every page of the table's list of files.
