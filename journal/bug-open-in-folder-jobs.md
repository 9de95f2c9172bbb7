# Bugs that are still open in jobs that give a folder beside a removal

An independent tester (a model) found these in the latest fixes of such jobs, and nothing has been tried yet. The tests are in
`tests/e2e/test_open_folder_jobs.py`. Most come from one cause: `publish lake --remove X` means a correction to one job and a
window's step to another, and Lacuna tells them apart by times and names.

| What happens | Where | Since |
|---|---|---|
| Overwriting `store=1/day=2/` is refused, and a window keeps its day when months wrap | `Window` takes the first varying folder for the clock | a6419cf7; 0.2.0 keeps that day too |
| Closing `open.parquet` is refused beside a late row | `MayCorrect` wants both ends later | a6419cf7 |
| A copy of the old bytes goes in beside a correction with another name or load time | `CheckCopiesOfCorrected`, `MayCorrect` | 0.2.0 |
| A copy keeps a correction that was rolled back | `BeginEdit` takes an equal count of rows for the table's own export | 97383987; 0.2.0 doubles the rows |
| Replacing an unchanged, re-sorted file is refused | A re-sorted file has no count for each part | An earlier fix |
| `--delete-where` brings back a removed file that 0.2.0 misread | It does not look for the earlier reading | 0.2.0 |
| `current/` is refused, or `mon/` stays | The rule for folders without a number | 5dca79c9 |
| Ratings are refused, or a cut part doubles, beside a merged file without parts | Only the ends of its numbers are looked for | 957f57f8 |
| Undoing merged corrections, or one by `--delete-where`, leaves neither state | The leaving files still count as holders | The second since 97383987 |
| A working copy without an extension that goes fails the publish | It may be one of Hive's files. It is a race, and has no test. | 0.2.0 |
