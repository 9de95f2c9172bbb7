# Three fixes refused what 0.2.0 answered

**Found.** Independent testers (models), as they tried our fixes of groups and of `round_even`.

| Refused | Cause | Fix |
|---|---|---|
| `grouping('all')`, where `'all'` is a key of `ROLLUP` | A constant key had come to go only by its name | `grouping` also looks for it in the select list |
| `HAVING upper(j->'a') = ...` for the key `j->'a'` of `GROUP BY ALL` | As an argument the arrow passes for a lambda, so `j` got no table and matched no key | It gets its table before it is matched |
| `round_even` of a decimal whose remainder fills its type, as `DECIMAL(38, 38)` to no places | The test for a half doubled the remainder | It tests that there is one more digit, and that this is 5 |

**What failed.** We first copied any arrow to match it, which failed for one that a subquery had half bound, as a second tester (a
model) found. Only a column with a constant path is copied now.
[Other spellings of a key](still-refused.md) are still refused.

**Cost.** None.

**Test.** The cases of `wrong-groups` and `wrong-numbers` in tests/e2e/query/test_engine_patches.py. We also compared `round_even` of
26,400 decimals of eleven types with Python's `decimal`, and none differed.
