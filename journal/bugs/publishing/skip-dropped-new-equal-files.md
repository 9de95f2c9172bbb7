# `--rolled-back skip` dropped new corrections with the undone bytes

**Found** by an independent tester (a model). After a rollback a job needs that flag for good. It then left out each later file with those
bytes, though it had `--allow-duplicates`.

**Cause.** A rollback noted paths and identities only for bytes that the table had had before.

**Fix.** It notes them for every file. With both flags, an upsert refuses a file that is none of those, and offers both meanings.

**What failed.** We first applied such a file. A tester showed that it can be an undone one, if it was copied or if its path was used again.

**Cost.** Three more notes for each file that a rollback takes out.

**Still open.** A rollback by 0.4.0 noted no identities. A publish that is no upsert still skips by bytes: once it had taken the new file,
`--allow-duplicates` would take the undone one too, and we did not build what keeps that out.

**Test.** `test_skip_is_only_for_the_files_that_a_rollback_took_out`, in tests/e2e/publish/test_repeated_corrections.py. An expected
failure is in test_open_jobs.py.
