# Drops and undos were known again only on their own machine

**Found.** Independent testers (models), after the fixes of [a retried drop](retried-drop-takes-next-table.md) and
[a retried undo](retried-undo-takes-later-drop.md).

- A retry on another machine, or after 20 hours, took a table that had been made since.
- An hourly job's drops failed for 20 hours after one was interrupted.
- A retried `--undo` took a further drop if someone else had undone one meanwhile, and one that was refused could stop a later undo.
- The slower of two `--undo`s advised a rollback if a job had appended in between.

**Cause.** The first three: a file on the publisher's disk, keyed by a count of undone drops, stood in for a fact that only the tier can have.
The last: only a retry checked whether the latest version was of the table that came back.

**Fix.** [Receipts](../../retries.md), and `--id` for both commands. Every undo makes that check. A job without ids is refused until it is given
one of two flags, since nothing tells its next run from a retry.

**Test.** tests/e2e/publish/test_drop_retries.py.
