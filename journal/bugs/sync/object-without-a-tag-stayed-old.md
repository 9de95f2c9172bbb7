# A correction of equal size went unseen on a server without ETags

An independent tester (a model) found it. An object's stamp was its tag and its size. Without a tag it now has the time,
and a sync that reads such objects first waits two seconds, as on a coarse file system. With neither, it is refused.
Those objects are read once more after the upgrade, which mends the table.

Test: `test_without_tags_an_objects_time_shows_its_change` in tests/e2e/sync/test_sync_s3.py.
