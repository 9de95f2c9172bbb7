# Files below `sym=A/raw` and `sym=B/raw` lost their symbols

**Found.** An independent tester (a model). A `column=value` folder above the given one got only a note.

**Cause.** `sym=A/raw` looks just like `env=prod/lake`, which must work as it is.

**Fix.** While all files have one value there, nothing is lost. The commit of a table's first files notes that value,
and a file with a second one is refused until `--base` decides, in one command, in a later one or across staged lists.
Taking every such folder as a column would have made the next copy of a lake under `run=2/out` other data.

**Test.** `test_a_second_value_above_the_given_folders_is_not_lost` and
`test_a_job_is_asked_once_about_the_folders_of_its_runs`, in tests/e2e/publish/test_publish_places.py.

**Cost and limits.** A job that publishes `run=N/out` to a new table needs `--base` at its second run, once. A table that
0.2.0 began gets its note from its next file, and `check` reports its earlier ones as `lost_partition`.

A table whose files all lay below one value still got only a note. If that is the files' only such folder, the publish that
makes the table is now refused until `--base` decides, as it already was for a named file
(`test_a_folder_above_the_given_one_is_taken_or_refused`). That costs a flat lake under `env=prod/` one flag, once.
