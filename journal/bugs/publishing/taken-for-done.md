# A change was taken for already done

An independent tester (a model) found it. Three commands exited with 0 and did nothing: the next `--delete-where` after
one that lost its token, a span that was replaced again after stray rows had come, and a merged file that replaced
itself to get deleted rows back. A retry with `--id` also succeeded after a rollback had undone it.

Each check compared names and ids, which a deletion leaves as they were. `Reflects` now covers all of a change: it
evaluates the condition, and compares column edits and settings. Every repeated commit goes through it, with or without
an `--id`, unless only compactions have come since. A merged file can't show that it is whole, so replacing it fails as
`file_compacted`.

Refusing the nightly deletion would have stopped that job for good, since its unconfirmed commit stayed the last of its
series. A run with an `--id` now settles that commit too.

Tests: `tests/e2e/publish/test_publish_ids.py`. Cost: a retry of a deletion reads the condition's columns again, and a job that
replays an `--id` after a correction now fails as `retry_undone`, as the manual said.
