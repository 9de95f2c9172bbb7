# The list of an hour that changed nothing was taken beside a fresh one

**Found.** An independent tester (a model). `commit` then took half an hour.

**Cause.** Only a version noted the lists that a commit had used.

**Fix.** At first a commit that made no version noted them in its state folder, of which another machine did not know. It now stores them in
[a receipt](../../retries.md) of each table.

**Test.** `test_a_list_of_a_quiet_hour_is_refused_beside_a_fresh_one`, in tests/e2e/publish/test_staged_lists.py.
