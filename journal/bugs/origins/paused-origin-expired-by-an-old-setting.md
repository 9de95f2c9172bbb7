# A paused origin expired versions by an old setting

**Found** by an independent tester (a model), on 0.4.0 too. A writer raised `keep_versions` from 10 s to a day while the origin that
tends the table was paused. When that origin went on, it expired versions that had been listed 15 s after the change.

**Cause.** An origin expires by the last root that it has read, if only appends and merges have come since. It inferred that those
leave the setting alone. But a writer changes it in an append.

**Fix.** Inside the compare-and-set, the origin reads the latest root if that is another one, and compares the setting itself. To mark
such an append in its root would have cost no read, but writers of 0.4.0 would not mark theirs.

**Cost.** On a busy table, one more read of a root between the catalog's read and its write, where any commit defeats the expiry.
Versions that expired too early can't be brought back.

**Test.** `test_an_origin_that_was_paused_expires_nothing_by_the_setting_that_it_last_saw`. Its first form passed on the old code, since
each table had only one version.
