# Room was promised twice, and a full disk made none

**Found** while we mended a tester's publish that was larger than the disks. Once origins waited long enough, it still
failed in one run, with a write that found no space. The README already listed that a disk which is quite full could
move no file to the bucket.

**Cause.** By the code, free space was read before the promises to other uploads, so bytes written in between counted as
neither, and an upload's last try took no lock. We did not make that race repeat. Moving a file needs room for its stub
and a row in the log.

**Fix.** Promises are read first, and every try takes the lock. The mover may use the spare room.

**The real cause.** The failure came again, in three runs of five. A listing of the disk at its fullest showed the cache of
chunks, which wrote without regard to what uploads had been promised. Repair also began its uploads outside the lock. Now
the store has the lock, and the cache asks it for room like any upload. On a disk that is that short, a chunk is not cached.
The tester's script then passed eight runs of eight.

**Tests.** `UploadsThatBeginTogetherAreNotPromisedTheSameRoom`, and in tests/e2e/bucket/test_bucket_as_store.py those of a
disk that is quite full, of the cache beside an upload, and of a publish that outlasts an outage.
