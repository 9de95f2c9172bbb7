# A month was taken for 30 days, and 0.0 for -0.0

**Found.** An independent tester (a model) selected `day + INTERVAL 1 MONTH` beside `day + INTERVAL 30 DAY`, and got one
date twice. A correlated subquery did the same with a column of tenors.

**Cause.** SQL calls those values equal, and the engine put one in the other's place: in merged expressions, after a
join, in a sort's keys, and where it runs a subquery once for each distinct outer value. For the same reason `random()`
in such a subquery was drawn once for equal rows.

**Fix.** The patch `equal-is-not-same` compares constants by their text as well, and keeps such columns apart from join
and sort keys. A subquery that does more than compare such a value gets one more correlated column, which tells the rows
apart.

**Test.** tests/e2e/query/test_equal_values.py tries six pairs in twelve forms.

**What failed.** The engine can number the outer rows instead, but that needs a window, which stops filters from
reaching the outer scan. The extra column comes from an `UNNEST` of one value, which lets them through.

**Cost and limits.** A sort by a float carries that column twice. A subquery with `random()` runs once for each outer
row, so its time grows with the product of the two sides.
