# `resolve` could not choose the side without a new table

**Found.** An independent tester (a model). A commit that created one of its tables was disputed. That table's histories
were one version and none, and no token names none. So the operator got half of the commit, or had to discard the tier's
own later commits.

**Cause.** A verdict was always a token, and the check for half a commit skipped a history with no version.

**Fix.** `TABLE@0` names that history, in the message and in `resolve`, and the check counts it. A partner that was dropped
for good no longer binds the choice.

**Test.** `test_the_side_without_a_table_that_a_disputed_commit_made_can_be_chosen` in tests/e2e/origin/test_returning_origins.py.

**Limit.** The rejected version's files stay on the origins until a table of that name has expired a version.
