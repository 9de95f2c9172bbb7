# A pin went on reading a discarded history after a new fetch

**Found.** An independent tester (a model). A pin had `t@4`, the origins went back, and a fetch of their `t@2` into the pin
exited 0. The pin still read `t@4`.

**Cause.** A pin ranks versions by number, which means nothing between two histories.

**Fix.** A latest version is below one that was pinned before only if the origins have gone back, so that fetch is refused
and names `unpin`. For a named version, which a second tester tried, the origins are asked. Dropping the old version unasked could lose the last copy of its rows, and ranking it second would
let a query fall back on it.

**Test.** `test_a_fetch_does_not_hide_behind_a_version_that_the_origins_discarded` in tests/e2e/host/test_pin_fallbacks.py.

**Limit.** A pin that has both from an earlier release reads the higher number until its next fetch says so.
