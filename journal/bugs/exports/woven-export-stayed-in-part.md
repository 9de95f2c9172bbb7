# A table that took a whole export with corrections believed that it had only a part

**Found** by an independent tester (a model), who cleared the list of corrected rows' places by an export and `--replace-all`. The
folder's job was then refused for good. With `--allow-duplicates` it doubled the files that had been merged with a corrected one.

**Cause.** The files among which corrected rows are shared out form a family, but did not say how many they were. So no table ever
had them all. No release writes such exports.

**Fix.** Each gives its place in the family, as the outputs of a rewrite do.

**Test.** The first two of tests/e2e/publish/test_woven_exports.py.
