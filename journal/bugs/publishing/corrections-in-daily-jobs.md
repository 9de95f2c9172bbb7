# Corrections by key went wrong in daily jobs

**Found.** An independent tester (a model), before marks and upserts were released. The first two left wrong rows, with
exit 0.

| What showed | Cause | Fix |
|---|---|---|
| Each day's folder had a `fix.parquet`: halted, open, halted. The third was "already as asked", and the row stayed open. | It matched the first day's file by name and bytes | It can't be told from the old folder on another mount, so it is `rows_in_doubt` |
| A staged `--delete-keys` deleted another row, once its key's name had passed to another column | The list did not count keys as names of columns | It fails as `table_changed`, as a condition does |
| Upserting the original again exited 0, and a lost file stayed lost | It was looked up by its first name, but had got a second | The recorded name is used |
| `erase` took 1.8 s alone, but had not ended after 18 s beside a job that marked rows. The origin grew from 26 to 133 MB. | Each new mark made it write and upload the file again | It keeps its copy and carries later marks, as a compaction does |
| A job's second empty file failed as `name_in_use`, and so did the same correction for a third partition | The second name was not checked for being free | It takes a free one |
| `--delete-where "code::INT <> 7"` failed on the value of a deleted row | The condition saw marked rows | A row group that fails is tried again without them |
| `--delete-keys` refused `0E-8`, which is how our own CSV spells a decimal zero | Exponents were refused | An exact negative exponent is taken |
| `--delete-keys` took `01/02/27` for a day in the year 1 | The engine reads it so | A year needs four digits |
| `sync` refused `--mark` and `--no-mark` | Only the manual had them | It takes both |

**Cost.** A job whose folder has moved needs `--append` from then on, if one of its files has been overridden.

**Tests.** tests/e2e/publish/test_correction_jobs.py, and test_keys.py beside it for the year.

**Limits.** An erasing `--delete-where` still starts again for each mark that comes to its file meanwhile.
