# `publish` put objects after local files that were given later

An independent tester (a model) found it. Paths in S3 became inputs, which follow all the paths. Now every path from the
first in S3 on becomes one.

Test: `test_objects_and_local_files_are_published_in_the_order_given` in tests/e2e/sync/test_sync_s3.py.
