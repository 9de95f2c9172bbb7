# Bugs that are still open in syncing and on origins

Independent testers (models) found most of these. The tests that are expected to fail
are in `tests/e2e/sync/test_open_sync.py` and `tests/e2e/origin/test_open_origins.py`.

| What happens | Why it is open |
|---|---|
| A folder whose files an Iceberg table took in with `add_files` is synced as plain files, with rows that the table has deleted | No fix is possible: the folder is byte for byte what it was before the table existed. A subfolder in a bucket where nothing above may be listed is the same to its reader. |
| A copy of a synced folder that was accepted as equal is refused later, if it loses a file before it gains one | Only a version can record the new path, and a sync with nothing new makes none. Without that record the copy looks like one that is not finished. `--take-over` decides. A version for the path alone would end the promise, which two tests hold, that an equal source makes none. |
| A synced folder's column stays `DOUBLE` where its files have integers and whole floats, of which a new table would make integers | We found it by comparing with new tables. The values are equal. Only decoding a file tells that its floats are whole, and no footer records it. |
| An address that has gone to another tier is believed by a client that reaches none of its other origins | No fix is possible with today's configs; see [that bug](../origins/address-reused-by-another-tier.md). |
