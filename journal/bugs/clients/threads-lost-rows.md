# Threads that shared a result got a part of it

An independent tester (a model) found it. One of four got 1.6 of 3 million rows, as each gathered some of the parcels. A
result now has one lock. Only `close` does without it, so that it can end a read.

Test: tests/e2e/python/test_ways_out.py.
