# A stale stub hid a sound object

**Found** by an independent tester (a model). An old disk came back during an outage, with stubs of deleted objects. The
status counted them, repair copied them, and 12 of 12 files were lost though their newer objects were in the bucket.
`lost` also counted stubs whose objects were gone, a scrub skipped what an outage hid, a restore confirmed a damaged
object, and a damaged stub was not made again from an earlier folder.

**Cause.** Only commits examined stubs, and an origin that had a stub never looked for another object.

**Fix.** A stub that is found at the start, is copied, or could not be scrubbed is in doubt until it is examined, and
the status counts nothing of an origin with doubts. `lost` examines afresh, and fails if the bucket does. After any bad
object an origin borrows a sound one, from any folder that it knows for the file. Borrowing reads every byte before it
marks the loan, so bad objects collect no marks.

**Not chosen.** Examining each stub before copying it would stop repair during an outage, and goes one at a time.

**Cost.** A listing and a read of one byte for each stub after each start, and for each `lost`. A restore reads all that
it borrows.

**Tests.** tests/e2e/bucket/test_stubs_and_loans.py and test_outage_or_loss.py.
