# A fetch that failed left its version in the pin

**Found.** It was a tester's (a model's) lead. We evicted during a fetch, and then let the origin refuse metadata. The fetch failed,
and `status` listed the pin as complete with a version that could not be read offline.

**Cause.** The pin was saved first, so that nothing could evict what the fetch then brought back.

**Fix.** The chunks are pinned first, and the versions recorded last. A failure leaves only chunks, which the next fetch uses.

**Cost.** The pins are written twice for each fetch.

**Test.** `test_a_fetch_that_fails_at_its_end_gives_the_pin_no_version` in tests/e2e/host/test_pin_fallbacks.py.
