# Closing a reader did not cancel its query

An independent tester (a model) found it. `close` went to pyarrow's reader, which does not close the iterator behind it. It now closes the result, and
later reads raise.

Test: `test_closing_a_reader_cancels_its_query` in tests/e2e/python/test_ways_out.py.
