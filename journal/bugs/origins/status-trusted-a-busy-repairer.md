# The status trusted a count from before a loss

**Found** by an independent tester (a model). One of three origins refills an empty disk, and a second dies. For as long as the
repair's present file takes, `cluster status` says that any one origin may be lost, though each file has one copy. 0.4.0 does so too.

**Cause.** Only the origin that lacks a copy reports that, and it counts again only between files. The status allowed for a
loss that the asked origin's survey had missed, but not for one that another's had.

**Fix.** A ping's reply names the origins that the last survey did not count on. For each origin that lacks copies, the status
takes off those that have gone since.

**Cost.** Until that origin has counted again, the line may promise too little. 0.4.0 names none, so it does so for as long as
an origin of that release repairs while another is down.

**Test.** The last in tests/e2e/origin/test_protection.py.
