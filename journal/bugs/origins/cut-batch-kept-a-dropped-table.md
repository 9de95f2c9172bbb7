# A batch that a crash cut short kept a dropped table

**Found** by an independent tester (a model). All files of the table stayed after a drop with no grace.

**Cause.** Roots past the head may be of lost commits, and keep what they name. Only the one right after a dropped head
was passed over, and a batch leaves several.

**Fix.** Every leased root of the dropped table is passed over.

**Test.** `TheRootsOfABatchThatACrashCutShortDoNotKeepADroppedTable`.
