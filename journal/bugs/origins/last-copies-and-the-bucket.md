# With a bucket, last copies were deleted or overlooked

**Found.** An independent tester (a model), before the bucket was released.

## Lost files

| What showed | Cause | Fix |
|---|---|---|
| A trial restore with a copy of the live tier's config deleted 3 of 3 live objects | The config had `bucket_taken_over` from an earlier drill, and that applied whoever asked | It counts only for a loan that is older than it |
| Objects were deleted while one origin had the files whole. Retiring that origin lost 10 of 10. | A hand-over counted stubs as copies | Another owner must have the file whole, or a stub whose object is there |
| Three of six origins lost their disks, and files were "lost" though their objects were intact | A repair asked only other origins | It then borrows the object |
| After a lost object had been written again, one lost disk lost the file | The other owners' stubs still named the old object | They are told, and mend their stubs |
| A lapsed list was committed after its object was deleted, with one old disk back and the bucket down | A commit counted stubs that nobody had examined | It counts only examined ones |
| A borrower deleted an object that was published again from an old disk | The release came before the second round of questions | It comes after, and an ending mark before |
| A copy of a tier's disks at the same address could delete the original's objects | Nothing warned the original | The mark stands for a grace, and the original's scrub borrows the object |

## Wasted space

| What showed | Cause | Fix |
|---|---|---|
| While the bucket took writes and denied reads, 20 files became 239 objects in a minute | Each try wrote a new object | An earlier try's object is examined first |
| After an outage of 5 s, a restore copied 291 of 300 files that the bucket had | A claim took "unreachable" for "absent" | It tries again, for 100 ms for each file of the claim |

**Tests.** tests/e2e/bucket/test_last_copies.py and test_bucket_collection.py. The outage in a restore has none, since a test would race that wait.

**Limits.** While reads are denied, each owner still writes an object of its own. The same trial now leaves 60 objects for
20 files, and they stay for as long as the files do.
