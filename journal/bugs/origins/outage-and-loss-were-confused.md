# A bucket's outage and a loss were taken for each other

**Found** by an independent tester (a model). With the bucket down, a folder's publish uploaded all its history until
the disks were full, and a retry advised removing a sound file. With one byte damaged on the server's disk, origins
dropped all three good copies and called it an outage. Denied reads and hung writes raised no alert, and a hung write
kept reads refused for 46 s.

**Cause.** A claim had only two answers. A file left after one byte of its object was read. Health was the outcome of
the last request, and one thread probed for all kinds.

**Fix.** The claimant says what an unknown file counts as, and only an upload takes it for absent. `Shed()` reads every
byte. An object is bad if it fails ten times while another read succeeds after each. The error's code can't tell, since
a server may answer damage as it does overload. Health is kept for each kind of request, and reads have a probe of their
own. An upload now waits out the 90 s that the manual gives.

**Cost.** Each owner reads an object once more before its file leaves: four readings in all where there was one.

**Left.** The scrub reads one byte, so damage that keeps the ETag after the file has left shows only to a query. An
object that is only silent counts as an outage.

**Test.** tests/e2e/bucket/test_outage_or_loss.py.
