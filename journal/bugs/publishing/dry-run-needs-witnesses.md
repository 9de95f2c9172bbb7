# `expire --dry-run` said that it may have changed something

**Found.** An independent tester (a model), with one origin of three down.

**Cause.** A dry run asked the other origins to witness the table's state, as a real one does.

**Fix.** It only reads the catalog.

**Test.** `test_past_times_and_a_dry_run_need_no_witnesses` in tests/e2e/origin/test_wrong_clocks.py.
