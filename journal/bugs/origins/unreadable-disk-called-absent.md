# A lone origin whose disk could not be read said that it had no such blob

**Found.** As a lead of an independent tester (a model).

**Cause.** A read answers "here" or "not here" for each blob, and every error in opening or reading one became "not
here". With all origins saying so, the query was refused as `not_here`, which means that the data is lost. An unmounted
disk does the same without any error, since the files are simply absent.

**Fix.** If a request's first blob can't be served, the origin finds out why. Unless the blob is damaged, or absent from a
store that is still there, the whole request fails as `disk_error`. A client always asks once more for what was absent, so
each such blob gets its turn in first place.

A third state for each blob would have been exact in one pass, but hosts of 0.3.0 can't read it. The disk's pulse would
have been free, but it is two seconds late, and says nothing of reads.

**Test.** `test_a_lone_origin_that_cannot_read_its_disk_does_not_call_data_lost` in tests/e2e/net/test_unwell_origins.py.
