# An ASOF join since midnight took the day's first quote

**Found.** An independent tester (a model) wrote `q.ts BETWEEN t.ts::DATE AND t.ts`. With `date_trunc` it was right.

**Cause.** A span looks back if its start is computed from its end. That test first took the casts off the start, which
left the end itself, and then looked only inside it.

**Fix.** It looks at the start with its casts.

**Test.** `test_a_span_since_midnight_looks_back` in tests/e2e/test_asof_tolerance.py.
