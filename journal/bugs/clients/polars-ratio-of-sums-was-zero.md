# In Polars, 300 / 1000 was 0

An independent tester (a model) found it. Sums arrived as decimals without places, and Polars keeps that scale in a
quotient. They are now integers, as in pandas, of 128 bits if need be.

We first changed every `DECIMAL(38, 0)`, and a second tester (a model) saw a stored column's total wrap around. The host
now marks its 128-bit integers with the key `lacuna.int` in their fields' metadata, and only those change.

Test: tests/e2e/python/test_ways_out.py.
