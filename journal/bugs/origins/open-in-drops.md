# Bugs of `drop` that are still open

The tests are in `tests/e2e/publish/test_open_drops.py`. The first is as in 0.2.0, and no fix was tried.

- **A retry on another machine takes a table that was made since.** This is what is left of
  [a fixed bug](retried-drop-takes-next-table.md). The origins would have to record whether a drop's outcome was seen, as they do
  for commits, which changes what they store.
- **An hourly job's drops fail for 20 hours after one was interrupted.** That is the price of the fix above, and 0.2.0 took them. Only an
  id from the job could tell its next run from a retry, and we prefer the refusal to the loss.
- **A retried `--undo` takes a further drop if someone else has undone one meanwhile.** An independent tester (a model) found what is
  left of [a fixed bug](retried-undo-takes-later-drop.md). The record is kept under the count of undone drops, and the command looks
  only for the present count. One record for each name should mend it; that was not tried. No rows are lost.
- **The slower of two `--undo`s advises a rollback if a job has appended in between.** Following the advice takes the appended rows out of
  the latest version. An independent tester (a model) found it. Since 8429e811 only a retry checks whether the latest version is of the
  table that came back. Checking on every run should mend it; that was not tried.
- **An interrupted `--undo` whose retry was refused can stop a later one for 20 hours.** That takes someone else's undo and a further drop
  in between. An independent tester (a model) found it. Only a first run forgets its record when it is refused, and no fix was tried. Give
  another `--state-dir`.
