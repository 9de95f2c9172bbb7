# A cut stream raised once, and then looked whole

An independent tester (a model) found it. A loop that retried ended normally with 5.6 of 20 million rows, since an
exception finishes a generator. Results, readers, datasets and parts now all hand out one iterator class, which keeps
its error.

Test: tests/e2e/python/test_ways_out.py.
