# An ASOF join since midnight took the day's first quote

**Found.** An independent tester (a model) wrote `q.ts BETWEEN t.ts::DATE AND t.ts`. With `date_trunc` it was right.

**Cause.** A span looks back if its start is computed from its end. That test first took the casts off the start, which
left the end itself, and then looked only inside it.

**Fix.** It looks at the start with its casts.

**Test.** `test_a_span_since_midnight_looks_back` in tests/e2e/query/test_asof_tolerance.py.

**What the fix broke.** A second independent tester (a model) saw `q.ts >= t.ts AND q.ts::DATE <= t.ts::DATE` take the day's
last quote, since its end without the cast was the left row's time. An end that is cut to a day or a whole number is no
longer taken for that time. This also mends the form with a delay, which 0.2.0 had wrong:
`test_a_span_until_the_days_end_looks_ahead`.
