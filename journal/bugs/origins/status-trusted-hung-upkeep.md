# The status trusted an origin whose upkeep hung

**Seen.** Of six origins, one hung whenever it listed a folder, and another was lost. After 40 s some files still had two copies, every
running origin was `ok` with nothing missing, and most calls of `cluster status` said that any two origins could be lost.

**Cause.** No origin counts all copies. Each takes the others to have their share unless they report otherwise. The hung origin had become a
stand-in, and went on reporting the count that it had made before the loss. It said that it neglected its work only when a survey ended.

**Fix.** Each origin says whether origins have come, gone or filled up since its last survey. The status counts no copy of one that says so, and
shows it as `counting`. That needs no timeout, so the line is true from the first moment. Apart from that, a look at one table that
lasts five times `repair_after` counts as hung: the origin shows as `trouble`, and the others stand in for it.

A short limit for the hang was our first thought. But an origin that is called hung changes every other's duties and makes it survey
again, so on large tables one slow survey could set off all the others. Fetching is not timed, since a large file at a low
`repair_rate` rightly takes minutes.

**Test.** tests/e2e/origin/test_hung_upkeep.py
