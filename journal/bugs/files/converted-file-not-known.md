# A file that 0.2.0 had read otherwise came back, or doubled

**Found.** An independent tester (a model). After an upgrade, a folder job brought back removed files that had
fastparquet's NaT, and a staged job was refused for those, Spark's variants and legacy lists of maps.

**Cause.** A file is known by the id of its converted copy, and three rules of conversion are newer than 0.2.0.

**Fix.** Mending says when one of those rules applies, and can then do without them. If the table has the rows of that
reading, or they were taken out, the file stays as it is. Looking only for the unconverted bytes would have missed a
file that 0.2.0 converted for another cause.

**Test.** `test_a_file_that_an_earlier_release_read_otherwise_goes_in_once` in tests/e2e/mend/test_writers_values.py.

**Cost and limits.** Such a file is decoded twice.
