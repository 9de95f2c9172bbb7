# A null and an empty text were the same in CSV of one column

The manual admitted it, and an independent tester (a model) showed it. A lone null was written as `""`, since some readers
drop blank lines.

The first fix made every null text a blank line, as PostgreSQL's `COPY` does. An existing test showed that pandas then drops
those rows, which is worse. So a null is a blank line only in a result that also has an empty text, and the query fails if
that text comes after nulls have gone out as `""`. The two are never written alike in one result. CSV has no third
spelling, so where a lone column has nulls and no empty text, they still look like empty text.

So that is now an error too. A blank line loses the row in pandas and pyarrow, and `""` is empty text to Polars and PostgreSQL. A null in a
lone column of text or bytes fails the query, and the message gives `coalesce`, which writes the bytes that it used to. Other types have no empty
value, and keep `""`. This breaks scripts whose reader took `""` for null, which is the price of no reader being wrong in silence.

Test: `test_csv_of_one_column_never_writes_null_like_empty_text` in `tests/e2e/host/test_host_output.py`.
