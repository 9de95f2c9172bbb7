# `COLUMNS` of names from `q.*` took another table's column

**Found.** An independent tester (a model). `greatest` gave 99 for 11.

**Cause.** The star became a list of bare names, which were then sought in all tables.

**Fix.** With the patch `wrong-values-at-edges`, names that all come from one table are sought there.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.
