# A conversion after `self_destruct` crashed Python

An independent tester (a model) found it. The option emptied the table that the result keeps. It is now ignored, so it
saves no memory.

Test: tests/e2e/python/test_ways_out.py.
