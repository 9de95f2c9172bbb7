# A streamed slice from a lazy table's end had extra rows

An independent tester (a model) found it. `slice(-10, 3)` gave 8 rows in Polars 1.44.2's streaming engine. We suspected
our union, but a bare source does the same whenever a frame is longer than one before it.

Ours now all have one height, but for the last. The cost is that a filter followed by `head` reads until it has 65,536
rows, or the table's end. Uneven frames that Polars makes itself, as in a `concat`, can still meet the fault.

Test: tests/e2e/python/test_ways_out.py.
