# An origin that can't dial the others holds up repair

**Found** by an independent tester (a model). A firewall drops the connections that one of five origins opens to the others,
though they reach it and it reaches etcd. Another origin is destroyed, and 5 to 11 of 60 files stay at two copies.

**Cause.** It answers pings and has the catalog, so the others leave a stand-in's duties to it, though it can fetch nothing.
`DutyOf` gives helpers only to owners.

**Open.**

**Test.** An expected failure in tests/e2e/origin/test_open_tier.py, in which the origin has no route to two others.
