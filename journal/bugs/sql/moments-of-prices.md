# The kurtosis of ordinary prices was nonsense

**Found.** An independent tester (a model) got -569,339 for prices near 50,000, where 0.19 is right. `skewness` was
wrong too, and `sem` too small.

**Cause.** The engine summed raw powers and subtracted them at the end. `sem` divided by n.

**Fix.** The patch `moments` keeps central moments, measured from the first value. `sem` uses the sample's deviation, as
pandas does, and is null for one row.

**Test.** tests/e2e/query/test_statistics.py, against exact arithmetic at levels up to 10^12.
