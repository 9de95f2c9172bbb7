# A take-over kept the value of an equal file's old folder

An independent tester (a model) found it. A file that was published from `day=1/` kept that column, since only its bytes
were compared. With `--take-over` its folders' values are compared too.

Test: tests/e2e/sync/test_sync_foreign_rows.py.
