# A tab in an S3 folder's value became a backslash and a letter

An independent tester (a model) found it. A file's name gets escapes for a key's control characters, and the folders' values were
read from that name. They are now checked in the key, and refused as they are on disk or when written as `%09`. A table that has
such a value is refused at its next sync, until the folder is renamed. It costs nothing for other keys.

Test: `test_a_folders_value_is_not_changed_to_fit_a_name` in tests/e2e/sync/test_sync_s3.py.
