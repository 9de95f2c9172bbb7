# A folder's publish waits for a slow bucket

**Found** by an independent tester (a model). A folder has one new file beside 600 that are only in the bucket. If the
bucket takes 2 s a request, publishing the folder takes 29 s, though the disks have room. By its name the file takes 0.2 s.

**Cause.** `AreLost` claims every old file, and `Bucket::Vouch` lists and reads each object, with no limit on the whole
time. That is two requests a file at every run.

**Open.**

**Test.** An expected failure in tests/e2e/origin/test_open_tier.py counts the requests.
