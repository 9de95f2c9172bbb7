# A command whose version had returned was taken for its own retry

**Found.** An independent tester (a model) read it in the code, and we reproduced it.

**Cause.** A table's retention also says which commits their publishers have seen. When a forgotten origin returned with a
commit, the tier's later retention replaced its own. The same command was then refused as `retry_undone`.

**Fix.** Those marks are only ever added, so a merge takes both sides', and so does a verdict up to the fork.

**Test.** `test_a_command_whose_version_returns_is_not_taken_for_its_retry` in tests/e2e/origin/test_returning_origins.py, and the
model in `fates_test.cc`.
