# A retry's identity depended on the table

**Found.** An independent tester (a model). A killed upsert was applied again once its folder's column had been dropped.
An `--id` was refused after such a drop, or after an upsert into its day. An open receipt swallowed `--sort-by`, an id
ignored `--no-mark`, and the next `--drop-column` or `--delete-where 'ts < now()'` passed for a retry.

**Cause.** Digests had the values of just those folders above a file that gave columns at the time. Removals were
resolved before the receipt was read. An open run was matched by fewer options than it records.

**Fix.** A command looks for its receipt under every reading of those folders. A new digest of the whole path would have
lost stored receipts, and retries from a machine with other paths. A refused removal waits for the receipt, and an open
run with another request is a retry only if nothing is left to do.

**Cost.** Up to 64 more digests, and no more requests.

**Still open.** The origins keep no receipt of a dropped table, so the retry of a killed append makes it anew.

**Test.** tests/e2e/publish/test_same_command.py.
