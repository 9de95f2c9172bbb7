# Open: two refusals that should be answers

**Found.** Independent testers (models) noted both. Neither loses data or answers wrongly.

**A full etcd refuses a query of a recent time.** Settling a time is a write. Without it, a later commit under a slow
clock could change the answer, so we left the refusal.

**A tag blocks a restore.** If the tier has used a tag's name for other versions, a backup with that tag is refused. A
tag is never moved, and leaving it out would let its versions expire. It needs a way to rename the tag, which we did not
build.

**Tests.** tests/e2e/test_open_catalog.py, where both are expected to fail.
