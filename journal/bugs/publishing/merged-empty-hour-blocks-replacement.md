# A merged empty hour stopped `--delete-where` from replacing its day

**Found.** An independent tester (a model). The day's new file of that name was refused as `name_in_use`.

**Cause.** No condition matches a file with no rows, and its name was freed only if it had not been merged.

**Fix.** The merged file's footer tells that the part is empty, and the commit forgets its name. A part with no rows that
the index has forgotten no longer stops a later correction from finding its place.

**Test.** `test_a_day_whose_empty_hour_was_merged_with_another_day_is_replaced`, in tests/e2e/publish/test_replacing_empty_hours.py.
