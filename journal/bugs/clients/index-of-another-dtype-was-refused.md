# An index that copied a column of another dtype was refused

**Found.** An independent tester (a model) sent `frame.set_index("id", drop=False).convert_dtypes()`, which 0.2.0 took.

**Cause.** [An earlier fix](../files/unnamed-index-became-a-column.md) refuses an index and a column of one name that differ. It asked
`Index.equals`, which is false between NumPy's dtypes and the nullable ones.

**Fix.** Where the dtypes differ, the places of the nulls are compared, and then the other values as Python's objects.

**Test.** `test_an_index_that_copies_a_column_of_another_dtype_is_left_out` in tests/e2e/python/test_python_inputs.py.

**Cost.** Such a column is turned into objects once. Not measured.
