# Two lone origins passed for one tier

**Found.** An independent tester (a model) listed two lone origins in one config. Publishes and queries went to either.

**Cause.** With the default `listen` and no `advertise`, each called itself `0.0.0.0:7700`, and clients tell tiers by those names.

**Fix.** Such an origin gives a client the id of its process in place of that name. Two addresses of one origin still agree. After
a restart, a client takes the new id from an address at which it had found the old one.

**Test.** `test_lone_origins_without_an_address_of_their_own_are_told_apart` in tests/e2e/test_tier_repair.py.

**Cost.** A client that lists several addresses asks them who they are once more after such an origin's restart.
