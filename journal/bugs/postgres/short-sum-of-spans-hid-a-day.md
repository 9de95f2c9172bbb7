# A short sum of nanosecond spans was an hour off across a change of clocks

**Found.** An independent tester (a model), beside a real PostgreSQL.

**Cause.** Outside UTC the port refused to add a span of nanoseconds of 24 hours or more, since PostgreSQL adds its days by the calendar. But 48 hours less
30 is `2 days -30:00` there, and the guard saw only its total of 18 hours.

**Fix.** Once a query has added, subtracted, summed or averaged such spans, it may add only a plain `b - a` to a time with a zone. The fact is recorded for the
query and not traced by column, so it also holds through subqueries and CTEs. Guarding the operands would have missed those, and refusing at the subtraction
would have stopped `(b - a) - INTERVAL '1 day' > '0'`.

**Cost.** Outside UTC, such a query is refused even if the span that it adds has nothing to do with the sum.

A cast to `INTERVAL` [got past this guard](cast-guessed-a-spans-days.md).

**Test.** `test_a_short_sum_of_nanosecond_spans_hides_no_day_where_clocks_change` in tests/e2e/postgres/test_postgres_dialect.py.
