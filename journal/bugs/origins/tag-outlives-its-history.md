# A pin kept what a tag had meant in a discarded history

**Found.** An independent tester (a model). After the origins went back and a job gave its tag `eod` again, a host answered
`--at eod` from the lost version whenever an origin took over a second, and offline. 0.2.0 has it too. The tester also
found that `unpin` lost a tag of another pin's version, and that a revoked host refused a pinned version's tag.

**Cause.** Each pin gathered records of tags, nothing ever removed one, and a lookup took whichever came last. A known tag
was asked about as a detail, since "it can't have come to mean another version".

**Fix.** The pins have one record of a tag. What an origin says replaces it, or removes it. Accepting a history forgets the
table's tags, and the host asks for them again at once. A known tag or time waits for origins as long as a number does.
`unpin` hands a record to another pin that has one of its versions. Records that an earlier release left in disagreement
count as none.

**What failed on the way.** A reply that one table was dropped made the pins forget the tag for the others too, which a second
tester found.

**Tests.** Those after `knows_offline` in tests/e2e/host/test_names_and_pins.py.

**Cost.** The first query of a tag waits 5 s for silent origins, where it waited one. A tag that the host knows to be removed
no longer works offline.
