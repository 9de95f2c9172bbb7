# A correction that had been left out was applied once it had moved

**Found** by an independent tester (a model). Tuesday's file equalled Monday's, and was left out since its rows were in force. Moved to
`done/`, it passed for a new file under `--allow-duplicates`, and undid a later correction.

**Cause.** Its receipt went by its path alone. The tester also saw the two equal files fail as `duplicate_key`, because both were
searched for together to learn whether they were in force.

**Fix.** It gets a second receipt, by its identity, for about 30 bytes more. Files of one record are searched for once.

**Test.** `test_a_file_that_was_left_out_as_in_force_is_known_when_it_moves`, in tests/e2e/publish/test_repeated_corrections.py.
