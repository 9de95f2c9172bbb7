# A part of a merged file that lists no parts was doubled after a deletion

**Found.** An independent tester (a model). Its greatest number was no longer in the merged file, so it passed for new.

**Cause.** The file was compared with the rows that were left.

**Fix.** It is compared with the version that took the merged file. If that has expired, any overlap is refused.

A part with fractions was doubled too, since the bounds of doubles are rounded outwards and no row had them. The search now
allows for that. It also looks for the least texts, so that new ratings from 1 to 5 are taken. The two tests after this one's
show both.

**Cost.** New files within those bounds then need `--allow-duplicates`.

**Test.** `test_a_cut_part_of_a_merged_file_that_lost_its_parts_is_not_doubled`, in tests/e2e/publish/test_exports_published.py.
