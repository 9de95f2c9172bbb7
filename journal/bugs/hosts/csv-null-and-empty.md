# A null and an empty text were the same in CSV of one column

The manual admitted it, and an independent tester (a model) showed it. A lone null was written as `""`, since some readers
drop blank lines.

The first fix made every null text a blank line, as PostgreSQL's `COPY` does. An existing test showed that pandas then drops
those rows, which is worse. So a null is a blank line only in a result that also has an empty text, and the query fails if
that text comes after nulls have gone out as `""`. The two are never written alike in one result. CSV has no third
spelling, so where a lone column has nulls and no empty text, they still look like empty text.

Test: `test_csv_of_one_column_never_writes_both_alike` in `tests/e2e/host/test_host_output.py`.
