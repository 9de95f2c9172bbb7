# Room was promised twice, and a full disk made none

**Found** while we mended a tester's publish that was larger than the disks. Once origins waited long enough, it still
failed in one run, with a write that found no space. The README already listed that a disk which is quite full could
move no file to the bucket.

**Cause.** By the code, free space was read before the promises to other uploads, so bytes written in between counted as
neither, and an upload's last try took no lock. We did not make that race repeat. Moving a file needs room for its stub
and a row in the log.

**Fix.** Promises are read first, and every try takes the lock. The mover may use the spare room.

**Left.** The same failure came again in a later run, so that race was not its cause, or not the only one.

**Test.** `test_a_disk_that_is_quite_full_makes_room_by_moving_files`. The race and the longer wait have none.
