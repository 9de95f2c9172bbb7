# `reader().read_pandas()` rounded ids

An independent tester (a model) found it. It used pyarrow's conversion, which makes floats of integers with a null. It
now uses the result's own.

Test: tests/e2e/python/test_ways_out.py.
