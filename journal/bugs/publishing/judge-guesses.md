# The judge guessed what a folder's files were for

**Found.** An independent tester (a model). `lake --replace open.parquet` brought back removed days, doubled bytes that
stayed, and passed over a closed file that came late. A window's deletion let a correction in beside its rewritten rows,
`--allow-duplicates` brought back a file that had been put away, and the advice for a file with a second name deleted
another's row.

**Cause.** A folder with no present file was taken to be made for the command. Names were tested before bytes, and any
deletion vouched for a new file.

**Fix.** Those guesses are gone. A folder's gone file stays out if the scope is filled, and is refused otherwise, or if
it has a new name and bytes that the scope had.

**Cost.** To undo a correction, the old file must be named. A correction of a rewritten file needs `--allow-duplicates`
beside its `--delete-where`.

**Test.** `NoCommandDoublesBytesOrBringsBackAFoldersGoneFile` in src/rules/judge_test.cc tries 2,500 commands. Each case
is in tests/e2e/publish/test_moved_rows.py.
