# Two lone origins passed for one tier

**Found.** An independent tester (a model) listed two lone origins in one config. Publishes and queries went to either.

**Cause.** With the default `listen` and no `advertise`, each called itself `0.0.0.0:7700`, and clients tell tiers by those names.

**Fix.** Such an origin gives a client a random id from its ledger in place of that name. Two addresses of one origin still agree. After
a new disk, a client takes the new id from an address at which it had found the old one. We first used the process's id, and a second
tester (a model) showed that running hosts then did not follow the origin's folder to another listed machine.

**Test.** `test_lone_origins_without_an_address_of_their_own_are_told_apart` in tests/e2e/origin/test_tier_repair.py.

**Limits.** Two origins that run on copies of one folder still pass for one, unless each has its own `advertise`.
