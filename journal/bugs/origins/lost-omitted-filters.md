# `lacuna lost` said that nothing was lost, though a filter file was

**Found** in our own records of what was open.

**Cause.** It asked only about data files. Its list may be given to `--remove-list`, so a sound file must not be on it.

**Fix.** It asks about filter files too, and names their files in notes, or under `filters` with `--json`.
`lacuna index --filters` makes them again. We first advised publishing the original again, and the test showed that this
mends nothing, since a file that the table has is not read.

**Test.** tests/e2e/origin/test_lost_filters.py, which also follows the advice.
