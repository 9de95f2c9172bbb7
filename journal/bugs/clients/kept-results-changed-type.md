# A kept sum divided otherwise, and kept JSON became text

An independent tester (a model) found it. `volume // 100` gave 2.5 for 2, because a result is kept as Arrow, where a
128-bit integer is a decimal.

Each column's metadata now has its SQL type, and a query casts the rows back. Mapping `DECIMAL(38, 0)` to integers would
have changed real decimals. The types are binary, since their text loses collations and unnamed fields, and only the
host's own results are read for them. A result with such a column is copied once more for each query.

Test: tests/e2e/python/test_kept_results.py.
