# In Polars, 300 / 1000 was 0

An independent tester (a model) found it. Sums arrived as decimals without places, and Polars keeps that scale in a
quotient. They are now integers, as in pandas, of 128 bits if need be. A real `DECIMAL(38, 0)` can't be told from them,
and changes too.

Test: tests/e2e/python/test_ways_out.py.
