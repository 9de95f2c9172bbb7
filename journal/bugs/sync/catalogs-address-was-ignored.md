# A catalog's own address was ignored

An independent tester (a model) found it. A branch's table was not found, since the `uri` among the overrides was not
read. It is now followed on the same server. Another server is not, since it would get the user's token.

Test: `test_a_catalog_may_give_another_address_on_its_own_server` in tests/e2e/sync/test_sync_iceberg_commits.py.
