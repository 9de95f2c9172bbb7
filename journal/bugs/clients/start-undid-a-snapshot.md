# `:start` made a snapshot read the latest version

An independent tester (a model) found it. Any name without a table took the place of the whole snapshot, in Python and
in the command. `:start` is only for tables that have no other name, and now leaves it alone.

Test: tests/e2e/python/test_ways_out.py.
