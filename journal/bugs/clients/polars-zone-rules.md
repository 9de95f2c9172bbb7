# A date filter for Polars lost rows

An independent tester (a model) found that `dt.date()` on a zoned column lost rows in the summer of 2100. The host filtered by
its rules for the zone, and Polars filtered again by its own.

The pushed filter now asks nothing of the host's rules. It keeps a row that passes at the least or the greatest offset
that Polars ever gives the zone. In New York that fetches one more hour for a day.

Test: `test_a_filter_on_a_day_follows_polars_rules_for_the_zone` in `tests/e2e/python/test_python_inputs.py`.
