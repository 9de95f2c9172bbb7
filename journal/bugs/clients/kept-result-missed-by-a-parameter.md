# `query_table(?)` read the table that a kept result hid

An independent tester (a model) found it. A query got only the results that its words named. One that gives `query` or
`query_table` anything but plain text now gets them all, and so names all their versions.

Test: tests/e2e/python/test_kept_results.py.
