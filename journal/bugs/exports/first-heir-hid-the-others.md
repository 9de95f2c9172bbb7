# A file's first heirs hid its later ones from a copy

**Found** by an independent tester (a model). A day got an upsert, and was then loaded again under a new name. A copy by exports took it a
second time. So it did with a Delta table that was optimized, restored and optimized again.

**Cause.** An export gives an ended file the heirs of the upsert, replacement or synced rewrite that names it. The first of those counted
alone, even if its files had gone since.

**Fix.** The file gets the heirs of them all.

**Test.** The last two of tests/e2e/publish/test_exported_ancestors.py.
