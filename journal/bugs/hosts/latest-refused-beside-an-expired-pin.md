# The latest can't be fetched beside a pin of an expired version

**Found.** An independent tester (a model) compared today's sum with a pinned one in one query. It was refused as `version_expired`, though each half was answered.

**Cause.** `CheckMayFetch` refuses a fill if any named version of its table has expired, since a fill's files don't say which version they are for.

**Open.** No fix was built. Dropping the check would let peers serve a version that was expired so as to erase it. Each fill's files must carry their
version, through the worker's protocol too. Until then, fetch the latest's half first.

**Test.** `test_the_latest_is_fetched_beside_a_pin_of_an_expired_version` in tests/e2e/host/test_open_hosts.py is expected to fail.
