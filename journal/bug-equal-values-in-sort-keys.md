# Some functions still confuse equal values with same ones

**Found.** We tried more functions after [the fix for months and days](bug-equal-is-not-same.md). `list_distinct`,
`list_unique`, `histogram` and a nested `list_contains` take `1 day` and `24 hours` for two values. `max` or `any_value`
of a list or struct turns a -0.0 in it into 0.0.

**Cause.** These functions keep a value only as its sort key, which they compare and later decode. One string of bytes
can't be the same for equal values and still decode to each of them.

**Fix.** None. It is open.

**Test.** tests/e2e/test_open_engine.py, as expected failures.

**What failed.** We changed an interval's key so that it [sorts by length](bug-interval-sort-keys.md), with its fields
behind that. Without the fields, equal intervals would be one value, but `min(x, n)` would give 1 month for 30 days,
which is the worse fault. A real fix stores the value beside its key in each of these functions.
