# Times of day in a list lost their nanoseconds

An independent tester (a model) found it. Python's `time` has none. In numpy and pandas, such a column's times are now
text, as pandas' plain ones were.

Test: tests/e2e/python/test_ways_out.py.
