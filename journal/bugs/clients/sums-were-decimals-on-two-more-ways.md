# Sums were still decimals through the DB-API, and when sent back

An independent tester (a model) found it. `polars.read_database` gave 0 for 250 / 1000, and a result in `tables=` gave 2.5 for `250 // 100`. Arrow has no
integer of 128 bits, and only `to_polars` heeded the key that marks one. Both now do, for one cast of each such column.

Test: `test_sums_stay_integers_through_dbapi_and_when_sent_back` in tests/e2e/python/test_ways_out.py.
