# A fetch that had timed out made its pin

**Found by** the project's own records. On a hung disk a fetch is reported as ended, while its thread goes on later.

**Fix.** A write that hangs can't be called back, so a pin is saved again as it was if its fetch has been stopped meanwhile. A fetch that
ends between keeping its chunks and naming their versions still leaves the chunks kept, as any failure there does.

**Test.** `test_a_fetch_that_was_ended_on_a_hung_disk_makes_no_pin`.
