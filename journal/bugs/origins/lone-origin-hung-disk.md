# A publish to a lone origin with a hung disk waited for half an hour

**Found.** An independent tester (a model) froze its file system.

**Cause.** A publisher waits while the origin answers its pings. An origin of a tier stops doing so when its disk hangs. A lone
one was exempt, since nobody can stand in for it.

**Fix.** It too refuses changes, with the cause, but only after 30 seconds, so that a slow disk fails no publish. Reads go on.

**Test.** `test_a_publish_to_a_lone_origin_whose_disk_hangs_ends_and_names_it` in tests/e2e/origin/test_sick_origins.py.
