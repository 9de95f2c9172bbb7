# A peer that had just sent data held up a refusal

**Found by** the history checker, in seeds 84105 and 84107. A host that was cut off took longer than 5 seconds to refuse a named version.

**Cause.** The [watch for silent origins](named-version-waited-twice.md) ended for good if a peer had delivered anything in the last 5 s,
even for another query. The fetch then ran into its own limit of 15 s.

**Fix.** A peer's piece no longer ends the watch. It moves the end to 5 s after that piece.

**Cost.** While all origins are silent, a query that has had no chunk yet is refused if peers pause for over 5 s. A second tester (a model)
showed that a healthy peer does so with `peer_upload_rate=1M` and chunks of 8 MB, where 0.4.0 answered. We kept the fix, since the late
refusal took only a cut link, and the host can't tell such a pause from one.

**Test.** `test_a_peer_that_has_gone_silent_does_not_hold_up_a_refusal`. Our first form of it, on a host without the root, passed
on the old code, probably since the question about the name had used up the 5 s in which the peer counted.
