# The retry of a `--delete-keys` deleted a later row

**Found.** An independent tester (a model). The first run was in `attempt=1/` and its retry in `attempt=2/`, or the first was
0.4.0's, below any such folder. No release had the bug.

**Cause.** When [a list's folders became keys](key-list-ignores-its-folder.md), all of them went into the hashes that identify a run.

**Fix.** They count as the folders above a published file do: only those that the table knows as columns, and an earlier run
may have had any subset of them.

**Cost.** None.

**Test.** tests/e2e/publish/test_key_list_retries.py.
