# Days of nanoseconds were added as hours

An independent tester (a model) found `z + (b - a)` an hour from PostgreSQL's across a change of clocks. PostgreSQL makes days of a difference, and
adds those by the calendar. A span of nanoseconds has [one count](hours-of-nanosecond-spans.md).

Outside UTC, the port now refuses to add one of 24 hours or more to a time with a zone. To cast it for the user would cut its nanoseconds. The cost
is a refusal where no clock changed in between. A shorter span that was made of longer ones, such as 32 hours less 9, can still differ.

Test: `test_days_of_nanoseconds_are_not_added_as_hours_where_clocks_change` in tests/e2e/postgres/test_postgres_dialect.py.
