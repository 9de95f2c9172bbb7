# A filtered pandas frame gained a column

**Found.** An independent tester (a model) joined `SELECT DISTINCT *` of a filtered frame, and got a sum of 65 for 35.

**Cause.** Arrow stores any index but evenly spaced integers, so the row labels arrived as `__index_level_0__`. An earlier
fix forced a named index in, and left the rest to Arrow.

**Fix.** Only the levels that have a name, and are not columns already, are sent.

**Test.** `test_only_the_named_levels_of_an_index_become_columns` in tests/e2e/python/test_python_inputs.py.

**Cost.** A query that read `__index_level_0__` must now name the index.

**What the fix broke.** A second tester (a model) lost the key of a `groupby` whose result had a column of that name, or
two levels of columns. A level now counts as a copy only if its values are equal, and a clash is refused.
