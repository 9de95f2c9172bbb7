# A wait for silent origins was shown as a wait for room

**Found.** `test_a_query_whose_worker_is_killed_before_its_first_byte_starts_again` in tests/e2e/host/test_workers.py
failed now and then.

**Cause.** A fill now waits for silent origins while it starts, and all of that start counted as `room`. The test passed
only if it caught the brief wait for metadata before it.

**Fix.** Only the mirror's own part counts as `room`, and the wait for origins as `fetch`.
