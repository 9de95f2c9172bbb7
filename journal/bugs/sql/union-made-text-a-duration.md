# A union made a duration of the text `007`

**Found.** An independent tester (a model), with a report's `UNION ALL` of an account and a latency. With microseconds the column is text.

**Cause.** `DURATION` is an alias to the engine, whose common type of two always prefers an alias.

**Fix.** The hook for nanoseconds gives text and a duration no common type, as text and an interval have none. A union is then text, `=` casts the text, and
`coalesce` and its kin are refused. We first meant to refuse bare numbers as durations, but `'7'::INTERVAL` and `b - a > '0'` are sound.

**Left.** Text that meets a time in nanoseconds is still read as a time, or fails. That gives no other value, and to make it text would silently change
`SELECT ts ... UNION ALL SELECT '2027-01-05'`.

**Test.** `test_text_beside_a_span_stays_text` in tests/e2e/query/test_time_literals.py, with an interval as the oracle.
