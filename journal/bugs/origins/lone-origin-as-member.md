# A tier counted a running lone origin as a member

**Found.** An independent tester (a model) started the new origins before restarting the old one. Hosts got an old
latest version, two histories were confirmed, and the lone origin crashed.

**Cause.** A lone origin answered the calls between origins, though it commits to a catalog of its own.

**Fix.** It refuses them all, so the tier waits for it.

**Test.** `test_a_new_tier_waits_for_an_origin_that_still_runs_alone` in tests/e2e/origin/test_tier_changes.py.

**Cost and limits.** A lone origin of 0.2.0 still answers, so upgrade it before it grows.
