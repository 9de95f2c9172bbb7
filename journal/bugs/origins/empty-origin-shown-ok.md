# An empty origin was shown as `ok`, with nothing missing

**Found.** An independent tester (a model) followed the recipe for shrinking a tier, and forgot the only origin with the files.

**Cause.** Until its first survey an origin's counts are zeros, and only the JSON said that it had none.

**Fix.** It is `counting` until it has surveyed for the present members, and the recipe waits for `ok`. We did not use
`surveyed` itself, which every commit resets: a busy tier would never be `ok`.

**Test.** `test_an_origin_that_has_not_counted_its_copies_is_not_ok` in tests/e2e/origin/test_sick_origins.py.
