# An iterator as a parameter was empty the second time

An independent tester (a model) found it. A subscription and a split encoded their parameters for each call, and gave 0
of 200 rows. They now convert parameters once, as the first did with tables.

Test: tests/e2e/python/test_ways_out.py.
