# A node's own stall gave an origin a low rating

**Found** while we traced [a rare timeout](../testing/races-in-tests-of-hosts.md) of `ReadGoesRoundTwoOriginsThatAreDeadPausedOrCrawling`.

**Cause.** A stall was left out of an origin's silence, but not out of its rate. A healthy origin that was so rated as
crawling was not tried beside a crawling one for 30 seconds, which was that test's limit.

**Fix.** The stall is left out of the rate too. It costs nothing.

**Test.** `AStallOfThisNodeLowersNoOriginsRating`.
