# An object stays if its file is freed before it is borrowed

**Found** by an independent tester (a model). The bucket was down as an upgraded origin started, and a table was dropped meanwhile. Its
objects stayed, even with `bucket_taken_over`.

**Cause.** A folder that may be a copy forgets its entries for files that have stubs, since borrowing each stub makes a new one. A stub that is
swept first leaves none.

**Open.** Keeping those entries would give one object two loans, and the end of the unused one must then never delete it. We did not
try that, since a mistake there loses data and this bug only keeps too much.

**Test.** An expected failure in tests/e2e/bucket/test_open_bucket.py.
