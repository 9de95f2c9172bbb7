# A waiting list went into other columns after a rollback or `--replace-all`

**Found.** An independent tester (a model). A staged deletion went by another column, and a staged file's bids became asks.

**Cause.** The check read the head's columns, which both commands replace with ones that tell nothing of what happened.

**Fix.** The property `passed_name/NAME` has the last version that freed a name. It outlasts `--replace-all`, and a rollback
that undoes it sets it anew.

A name that was dropped before the list was staged counts too, unless the list adds it itself.

**Cost.** One property for each such name.

**Test.** From the third on, in tests/e2e/publish/test_columns_since.py.
