# On the port, random() was drawn twice

**Found.** By us, after mending the same in macros. `substring('abc', floor(random() * 3)::int, 2)` could give `abc`.

**Cause.** Many functions get PostgreSQL's meaning from a formula that has an argument several times.

**Fix.** Each draw is marked before the rewriting, so that the engine gives its copies one value a row. One that was not
copied loses the mark again, or `GROUP BY` could not match it. A team's macro that draws is not marked.

**Test.** `WHOLE` in tests/e2e/support/postgres_statements.py.
