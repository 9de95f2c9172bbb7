# A tier that had just grown confirmed a version on one copy

**Found** by an independent tester (a model). A lone origin became three, a publish was confirmed, and the loss of the
first origin made that version unreadable.

**Cause.** A commit counts only what it adds, which is sound only if its parent had all its copies.

**Fix.** A record says by how many copies the tier was too small. The first commit after that has fallen makes all the
copies of the latest version.

**Cost.** That commit waits for the copying, which `repair_rate` does not limit. [A head of an earlier release](old-head-of-a-grown-tier.md)
has no such record.

**What it missed.** Another independent tester (a model) showed that restored records lacked the count, and that a tag and an
undo did not look at it. They do now, as does a keep. We did not take the heads of earlier releases for short: an upgrade always
has an origin down, and each table's first commit would wait to replace all of that origin's copies.

**Tests.** `test_a_grown_tier_confirms_no_version_whose_older_files_have_one_copy`, and tests/e2e/origin/test_grown_tier.py.
