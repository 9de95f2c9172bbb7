# `resolve` and repair counted stubs that nobody had examined

**Found** as what [an earlier fix](stale-stub-hid-a-sound-object.md) left. A forgotten origin returns during an outage, with
the stub of an object that the tier has deleted. `resolve` took its history for whole, and gave up the one that was.

**Cause.** Each had its own way to ask who holds a blob, and neither asked for examined stubs.

**Fix.** `resolve` uses the census of `lacuna lost`, and fails if only the bucket could tell. Repair has stubs examined too.
It must go on during an outage, so a stub that can't be examined is neither held nor lacking. We first took it for lacking,
but the file then looked lost, and so left the count of the fewest copies.

**Cost.** No more requests to the bucket, since each origin examines its stubs after a start anyway.

**Left.** A surplus stub is dropped once three owners have a copy, of which one is whole, examined or for the same object.
Asking more would keep an origin from retiring during an outage.

**Tests.** `test_resolve_counts_no_stub_that_it_cannot_examine` and `test_repair_counts_no_stub_that_cannot_be_examined`.
