# After a null list, ALL and ANY took later lists for null

**Found.** An independent tester (a model) got extra rows from `list = ALL (SELECT ...)`.

**Cause.** One vector stands for each row in turn, and a list did not clear the null of the row before.

**Fix.** The patch `list-after-null` clears it. A second independent tester (a model) then found the same with a
struct's null field, so each row now gets a vector of its own.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.
