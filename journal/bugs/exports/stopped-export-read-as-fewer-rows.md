# A stopped export read as fewer rows

**Found by** an independent tester (a model). After Ctrl-C, Polars read 19 of 150 rows with no error.

**Cause.** Polars also reads the hidden folder in which an export works. The file that makes readers fail was written only
for the final moves.

**Fix.** That file is now written first, at no further cost. An export also keeps no folder whose text is Hive's word for
null, which pyarrow read as null.

**Test.** `tests/e2e/publish/test_exports_that_mislead.py`.
