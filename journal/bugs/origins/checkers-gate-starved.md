# The checker's own gate caused outages of the bucket

**Found** by the release's check of the promises, in which all five runs with a bucket failed. Two independent testers
(models) traced most of that to the gate in front of MinIO, which ran in the checker's busy Python process.

**Fix.** The gate has a process of its own. No limit, seed or rule changed, and CI has a short run with a bucket.

**Runs.** With the bucket's other fixes, seeds 84105, 84107, 84111 and 84112 each passed at the first try, at a load of
60 to 240. That proves little, since a starved machine excuses refusals, and two of them had passed without any change.
We stopped 84101 to free the machine, so it has no result. The long wait of 84111 is still not explained.
[Later runs](../../runs/origin-checks-0.5.0.md#the-five-seeds-with-a-bucket) found two more faults of the checker.
