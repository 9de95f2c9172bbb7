# A frame's column `B` gave the values of `b`

An independent tester (a model) found it. The engine ignores case, and renames the second. Such names are now refused in
a query's tables and parameters, as they are in a published file.

Test: tests/e2e/python/test_ways_out.py.
