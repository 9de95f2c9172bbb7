# Files below `sym=A/raw` and `sym=B/raw` lost their symbols

**Found.** An independent tester (a model). A `column=value` folder above the given one got only a note.

**Cause.** `sym=A/raw` looks just like `env=prod/lake`, which must work as it is.

**Fix.** While all files have one value there, nothing is lost. The commit of a table's first files notes that value,
and a file with a second one is refused until `--base` decides, in one command, in a later one or across staged lists.
Taking every such folder as a column would have made the next copy of a lake under `run=2/out` other data.

**Test.** `test_a_second_value_above_the_given_folders_is_not_lost` and
`test_a_job_is_asked_once_about_the_folders_of_its_runs`, in tests/e2e/test_publish_places.py.

**Cost and limits.** A job that publishes `run=N/out` to a new table needs `--base` at its second run, once. A table that
0.2.0 began has no note and is not asked; `check` reports it as `lost_partition`.
