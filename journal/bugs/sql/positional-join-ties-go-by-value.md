# Ties went by value after a POSITIONAL JOIN

**Found.** An independent tester (a model). `first` and `last` gave the least and the greatest price.

**Cause.** Both derivations of the order took an operator that they did not list to have none.

**Fix.** Its rows are numbered as they come, on one thread. An operator that is not listed is now an error.

**Test.** tests/e2e/query/test_row_order.py.
