# A subscription ended when the origins' bucket was down

**Found.** An independent tester (a model). `lacuna subscribe` exited as `bucket_unreachable`, though it outlasts an
outage of the origins themselves.

**Cause.** The host's list of reasons that pass, by which all subscribers go, lacked that one.

**Fix.** It is in the list.

**Test.** `test_a_subscription_waits_for_the_bucket` in tests/e2e/bucket/test_later_fills_outlast_an_outage.py.
