# A query that fits was refused, and should have waited

**Found.** An independent tester (a model) saw `out_of_memory` beside other queries' transfers, and `over_budget` beside
their fills or spill.

**Cause.** Only other workers' memory counted as a crowd. A fill that lost its room could not fall back on a series. The
mirror did not know whose spill was in the way.

**Fix.** Any query that ran beside another may run again alone, and the daemon's growth counts as a crowd. `over_budget`
after a large fill runs again as a series. A fetch waits for the spill of any query that is not itself waiting.

**Test.** `FetchWaitsForAnotherQuerysSpillButNotForItsOwn` and `AQueryWhoseOwnFillsHadTheRoomRunsOnceAsASeries`. The
first of the three has no test of its own, since it takes 700 MB of data.

**Cost and limits.** A query that can never fit may run twice before it is refused.
