# A lost kept result stopped a subscription for good

An independent tester (a model) found it. After a host's restart, a client's first call tells of its lost results and opens a new connection.
A subscription's calls did not open one, so every step failed. They now do, at no cost to other steps.

Test: `test_a_subscription_goes_on_once_it_has_told_of_a_lost_result` in tests/e2e/python/test_kept_results.py.
