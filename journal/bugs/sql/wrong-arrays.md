# A join gave rows the arrays of other rows

**Found.** An independent tester (a model), from DuckDB's later tests. A scalar subquery of a fixed-size array was misplaced
where only some rows matched. `v >= a AND v = a` was false, an array's text had no quotes, and `array_length` of a null had
a value.

**Cause.** The engine gathers arrays as lists, and cast only the first rows back. The others are slips in single functions.

**Fix.** Rows that go to other places are gathered first and then moved.

**Cost.** Such a gather copies row by row.

**Test.** The cases of the patch `wrong-arrays` in tests/e2e/query/test_engine_patches.py.
