# After a restart, mending a rotten correction undid a later one

**Found** by an independent tester (a model). A lone origin's copy of a correction rots, and `lacuna lost` lists it. The origin is
restarted, and the file is published as at first. It is applied anew, over a later correction. 0.4.0 does so too.

**Cause.** [The question whether it is lost](mend-undid-a-later-correction.md) reads no file, and a restart forgets what damage was found.

**Fix.** The upsert first has an owner read the file.

**Cost.** One more reading of each named correction that the table has already.

**Left.** In a tier only one owner reads. If all three copies have rotted and nothing has read the other two, it is applied anew.

**Test.** `test_a_correction_whose_damage_nobody_has_read_is_not_applied_anew`.
