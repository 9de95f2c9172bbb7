# A reload beside stopped origins undid a dropped column

**Found** by an independent tester (a model). Three of seven origins are stopped, and have all copies of the head's root.
A `--replace-all` takes that root for lost, and commits with an older version's columns. 0.4.0 does so too.

**Cause.** Every other mend waits for silent origins. This one did not, since it needs none of the old files. But it does need the root.

**Fix.** While the root is absent and an origin is silent, it is refused.

**Cost.** If the root really is lost, the origins that are down must first return or be forgotten.

**Test.** `test_a_reload_does_not_give_up_a_root_whose_origins_are_only_down`.
