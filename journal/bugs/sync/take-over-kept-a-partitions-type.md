# A folder that took over from Delta read `007` as 7

An independent tester (a model) found it. A source's schema marks a partition's type as chosen, and a choice outlasts
its column. A sync from a folder now ends the choices of a source that had a schema. For a table that was taken over
before, give `publish` a `--partition-type`.

Test: tests/e2e/sync/test_sync_foreign_rows.py.
