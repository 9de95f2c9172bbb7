# A tier whose addresses all changed never recovered

**Found.** An independent tester (a model) restarted all three origins at new addresses.

**Cause.** Commands went only to the old addresses, and the last active origin could not be forgotten.

**Fix.** They also try the configured addresses. When an origin that has no seat forgets the last one, those in its
`origins` take seats.

A second independent tester (a model) moved the tier back, and could then never recover it: those addresses had seats, as
forgotten. An origin that is no member for either reason now seats them, and takes back those that were forgotten.

**Test.** `test_every_origin_can_get_a_new_address_at_once` in tests/e2e/origin/test_tier_changes.py.

**Cost and limits.** The model of recovery does not cover this change of the roster.
