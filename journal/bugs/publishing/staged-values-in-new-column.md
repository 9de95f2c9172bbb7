# A waiting list gave a dropped column's values to its successor

**Found.** An independent tester (a model). A list that was staged before `--drop-column price` and `--add-column price`
put its old prices into the new column.

**Cause.** Only names that a rename had moved were checked.

**Fix.** If a file has a column that is newer than its list, the commit looks at the version that the list saw. It is
refused if that had a column of the name, or has expired. Our first try refused every list that waited over a
`--replace-all`, which starts all columns anew.

**Tests.** The first two in tests/e2e/publish/test_publish_places.py.
