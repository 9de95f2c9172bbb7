# Spark 4.0's variants came as two blobs

**Found.** An independent tester (a model).

**Cause.** Spark 4.0 names the type only in its own footer entry, from which only intervals were read.

**Fix.** Variants are read from there too.

**Test.** `test_variants_that_only_sparks_own_schema_names` in tests/e2e/mend/test_writers_values.py.

**Cost and limits.** `lacuna check` finds stored files of this kind.
