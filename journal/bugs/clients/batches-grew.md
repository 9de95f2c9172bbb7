# `batches()` passed 65,536 rows

The changelog admitted it. Large results came to be sent in parcels, which `batches()` handed on whole, so a program that had sized its buffers by the old limit
broke with no message. They are now sliced, which copies nothing.

Test: `test_no_batch_has_over_65536_rows` in tests/e2e/python/test_ways_out.py.
