# Two checks against rounding refused sound queries

**Found.** An independent tester (a model) found both, after the checks were added. `lag(n, 1, (SELECT avg(n) ...))` was
refused even if the mean was whole. A column of dates as text, with white space after them, failed beside a `DATE`.

**Cause.** [The first check](decimals-lose-digits.md) evaluated copies of its value, and a subquery can't be copied.
For the same reason it skipped a value with `random()`. The second reads the text as a timestamp, which may not end in a
tab or a line's end as a date may, and it trimmed only spaces.

**Fix.** The first is now a function that gets its value once. The second trims all white space.

**Test.** The cases of `unrounded-steps` in tests/e2e/query/test_engine_patches.py, and tests/e2e/query/test_time_literals.py.

**Cost.** A random step or default that would be rounded is now an error too.
