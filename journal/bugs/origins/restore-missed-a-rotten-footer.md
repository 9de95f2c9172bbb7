# A restore did not put back a file with a rotten footer

**Found** by an independent tester (a model). A bit flips in the footer of a file that the origin has served. `lacuna restore` copies
nothing and exits with 0, and after the origin's next restart the file is lost. 0.4.0 does so too.

**Cause.** The restore reads each file through the origins, which had that footer in memory.

**Fix.** It first has an owner check the file on its disk.

**Cost.** A restore onto a table that is there makes the origins read each file twice, from a bucket too.

**Left.** In a tier only one owner checks. The others' copies are left to the scrub.

**Test.** `test_a_file_whose_footer_has_rotted_since_it_was_served_is_put_back`.
