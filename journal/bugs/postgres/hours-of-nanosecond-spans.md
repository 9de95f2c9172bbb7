# The hour of a sum of spans was 8 for 80

An independent tester (a model) found it. PostgreSQL makes days of 24 hours when it subtracts two times, and never
afterwards. A span of nanoseconds has one count, and we made days of it at the end.

Making none would be right for ten spans of 8 hours, and wrong for one of 32. Even a total under a day can be wrong: 32
hours less 9 has the hour -1. So only a plain difference has fields now, and any other such span is refused, with two
ways on. A cast to `INTERVAL` of such another span has no days.

Test: tests/e2e/postgres/test_postgres_dialect.py.
