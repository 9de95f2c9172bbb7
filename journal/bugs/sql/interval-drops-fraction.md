# `INTERVAL (x) HOUR` dropped a fraction

**Found.** An independent tester (a model). With 6.5 it was six hours, and `INTERVAL (0.5) DAY` was nothing.

**Cause.** The parser truncates the count of every unit but seconds and milliseconds.

**Fix.** Unless the count is written as a whole number, the form now means `x * INTERVAL 1 HOUR`. This is done before
binding, since a frame or a table function takes its constant there.

**What failed.** At first this held on the PostgreSQL port too. A second tester (a model) showed that PostgreSQL cuts the
count, so the port does again.

**Cost.** SQL that relied on the cut needs `trunc`.

**Test.** `test_an_interval_keeps_the_fraction_of_its_count` in tests/e2e/query/test_time_literals.py.
