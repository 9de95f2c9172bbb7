# Erased rows stayed in an origin's cache

**Found** by an independent tester (a model). A value was still in `bucket/cache/` after its erasure, an expiry and a
restart.

**Cause.** The sweep never told the cache.

**Fix.** The cache drops each file that the origin frees, and after a start all of which it has no copy.

**Test.** `test_the_cache_keeps_nothing_of_a_file_that_is_freed`.
