# `fill` took minutes over a weekend of seconds

**Found.** An independent tester (a model). A gap of 80,000 rows took 19 s.

**Cause.** Each row searched its whole gap again, in two copies of the search.

**Fix.** The patch `wrong-fills` has one search, and each thread remembers its last gap.

**Test.** `test_fill_crosses_a_long_gap` in tests/e2e/query/test_fill.py, with a million rows. On the old program only
the tester's smaller case was run.
