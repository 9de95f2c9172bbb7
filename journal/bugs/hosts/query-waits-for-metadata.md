# A query could wait for its metadata for ever

**Found.** An independent tester (a model) saw four queries never end, on a lone origin with peers, after the origin had
paused and a peer had lost power.

**Cause.** `Lanes` sets `blocked_` when a piece is due and no origin can be asked, as when the only origin is silent.
Only `Dispatch` cleared it, and `Tick` called that only while some piece was due. If neighbours then overtook the silent
lane, it was cut and its pieces stopped being due. `blocked_` stayed set, so `Turns` never took another batch. When the
neighbour that had the rest died, nobody was asked again. Metadata met it most, since one lane owes a whole list. Our
first suspect, two `Join` calls for one waiter in `FetchMetadata`, was sound.

**Fix.** `Dispatch` runs whenever it is due, and clears `blocked_` first. Besides, a download that for three minutes has
neither stored a piece nor had a lane fails as `timeout`.

**Test.** `LanesTest.ALaneThatNeighboursOvertakeWhileAllOriginsAreSilentBlocksNoLaterOne` and
`TraderTest.AFillThatCanAskNobodyEndsAfterMinutes`.

**Cost and limits.** The cause was found by reading. It fits the one recorded case, but no stuck host's state was
inspected.
