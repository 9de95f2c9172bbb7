# A cast guessed the days of a sum of nanosecond spans

**Found.** An independent tester (a model): `a + ((b - a) * 2)::interval` was an hour from PostgreSQL's across a change of clocks.

**Cause.** The cast makes a day of each 24 hours. That is right for a plain difference, but twice 15 hours has no day in PostgreSQL.

**Fix.** A query records that it has cast a span after adding or scaling some. Outside UTC it may then add to a zoned time only an
`INTERVAL` that is written out, or a cast of a plain difference. To refuse the cast itself would have refused `avg(b - a)::interval`.

**Wrong guess.** We thought that a later column could not affect an earlier one. But `a + (b - a)::interval`, which the manual
recommends, was refused beside a later cast, so that form is now let through by itself.

A second tester (a model) showed that the fix refused the midpoint `a + ((b - a) / 2)::interval`, and a number times an `INTERVAL`. A
difference that is divided by an integer has the very days that the cast gives it, so both pass again.

**Cost.** As with [the sums](short-sum-of-spans-hid-a-day.md), the fact is not traced by column, so a stored `INTERVAL` is refused in such a query too.

**Left.** The cast's own value still shows `1 day 06:00:00` for PostgreSQL's `30:00:00`. One count of nanoseconds can't tell them apart.
That tester also got guessed days into a sum through `generate_series`, `percentile_cont`, a cast by way of text, and a recursion. We did not
add a case for each. tests/e2e/postgres/test_open_postgres.py shows the kind.

**Test.** `test_a_short_sum_of_nanosecond_spans_hides_no_day_where_clocks_change` and
`test_days_that_are_known_are_added_beside_a_cast_of_nanoseconds` in tests/e2e/postgres/test_postgres_dialect.py.
