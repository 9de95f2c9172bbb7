# A `FLOAT` key was refused once its column had widened

**Found.** An independent tester (a model), in our fix for keys of another floating type.

**Cause.** That fix compared the key's type with the column's. But a widened column has rows of both types, so the
`FLOAT` 100.1 was refused though it was the stored value, and the `DOUBLE` 100.1 still missed such a row in silence.

**Fix.** The search compares each key with the type that each file stores. It fails only where a key and a row are
written alike and differ in width. Bounds are searched for both values. A tester (a model) then rounded a longer `DOUBLE`
to a `FLOAT`, which passed for a new key, so rows are also compared as rounded.

**Cost.** Each `FLOAT` in a `DOUBLE` key column is printed and parsed once, in the row groups that are searched.

**Test.** `test_in_a_widened_column_a_key_has_the_width_of_its_row` in tests/e2e/publish/test_exact_keys.py.
