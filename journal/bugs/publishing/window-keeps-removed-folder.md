# A window kept the partition that it removed

**Found.** An independent tester (a model). `publish t lake --remove day=1/` beside a new day exited with 0 and no note if
the lake still had that day. The day stayed, and its deleted rows came back.

**Cause.** Every file in a removed folder counted as its overwrite, even if none had changed. And a command with no new
file got no note at all.

**Fix.** A removed folder that comes back with just its own files, beside a new file elsewhere, is refused if it has lost
rows, or if it has the table's first file and others stay. Refusing every unchanged folder would have stopped the job that
overwrites its last few days each night. Whatever is removed and comes straight back gets a note.

**Test.** The tests from `test_a_window_does_not_keep_a_partition_that_the_folder_still_has` on, in
tests/e2e/publish/test_removed_files.py.

**Cost and limits.** An overwrite of the first partition with the same bytes, beside a new one, needs
`--allow-duplicates`. A night with no new file was [dealt with later](window-keeps-day-on-quiet-night.md).

A second tester's job overwrote `current/`, the table's first folder, at every run, and was refused whenever that had not
changed. The note `job` now lists folders too: `test_a_job_may_always_overwrite_the_tables_first_folder`.

A third tester showed that one overwrite with a late file made a day count as a job's standing folder, so the window kept it.
Only a new file outside the removed folders now marks a job (`test_a_day_that_was_once_overwritten_does_not_stay_in_silence`).
