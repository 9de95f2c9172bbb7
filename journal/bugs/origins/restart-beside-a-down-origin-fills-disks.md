# A restart beside an origin that is down fills crowded disks

**Found** by an independent tester (a model). Four origins are 83% full, and one is down. Another restarts for two seconds. The rest
fill the tenth that they keep for publishes, and stay so, and every publish then fails as `disk_full`. 0.4.0 does so too.

**Cause.** A stand-in gives that room up for a file with one copy, and a moment's absence makes many look so. It keeps those copies
once the other is back.

**Open.**

**Test.** An expected failure in tests/e2e/origin/test_open_tier.py.
