# Deeply nested JSON crashed a sync

**Found.** An independent tester (a model), with a Delta commit 200,000 deep.

**Cause.** The JSON library parses without recursion, but copies with it.

**Fix.** All of a source's JSON goes through one function, which refuses more than 500 levels.

**Test.** `test_metadata_that_nests_without_end_is_refused` in tests/e2e/sync/test_sync_evidence.py.
