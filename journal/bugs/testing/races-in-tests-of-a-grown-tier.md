# Races in the tests of a grown tier

**Found** by reading the newest tests of origins and the bucket, after CI had caught [a fault of the product](../origins/restarted-origin-saw-an-empty-disk.md) in one.
No limit or assertion was changed.

| Race | Seen | Fix |
|---|---|---|
| `test_repair_goes_round_an_origin_that_cannot_dial_the_holders` took three routes away in turn. If that outlasted `repair_after`, the origin copied the first one's share from the other two, and the expected failure passed. | 3 runs of 3 with pauses of 3 s, and none of 4 after the fix | The three are killed together, and the fifth origin is patient until they are back |
| `test_the_cache_takes_no_room_that_an_upload_was_promised` left its upload silent during a query, and an origin rightly gives up on that after 10 s | Once under TSan on a crowded machine. 5 runs of 5 with a pause of 18 s, and none of 5 after the fix. | The upload trickles meanwhile |
| A test noted where the copies lay while a surplus one might still be dropped | By reading only | `upgrade` waits for the tier to settle |
| A test looked for a line after "serving", which another thread may log before it | By reading only | It reads the log from the process's start |

**What failed on the way.** An origin that starts without those routes never vouches, so the test can't begin that way. And killing the three together
was not enough: the fifth origin copied their files as they came back, and passed them on.

**Looking for more.** These tests also ran under TSan, with sleeps of up to 4 s before a third of the test's steps, with each of an origin's chores up to
1.5 s late, and on three shared cores. That found nothing more. The silent upload is in an older test, and showed in a run of the whole suite.
