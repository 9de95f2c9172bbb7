# Bugs that are still open in jobs that give a folder beside a removal

An independent tester (a model) found these. The tests are in `tests/e2e/publish/test_open_folder_jobs.py`.

| What happens | Where | Since |
|---|---|---|
| A copy of old bytes goes in beside a correction that is later at both ends | It is [just like](copy-beside-any-correction.md) a closed `open.parquet` | 0.2.0 |
| Without times, `thu/` stays if it is not the table's first folder, as after one commit brought it with `fri/` | It is [just like](window-with-wrapping-numbers.md) a job's `current/` | 0.2.0 |
| Without times, `store=2/day=1/` stays if another store's later days were published before it | It is just like a job that overwrites `month=2/day=1/` | 0.2.0 |
| Without times, `day=30/store=2/` stays once the table has `day=1/` | It is just like a job that overwrites `store=30/day=2/` | 0.2.0 |
| Without times, `store=2/day=04/` stays, and so does `day=30/` after one commit brought it with `day=01/` | A column with leading zeros is text, and only integers tell an age. Not tried. | 0.2.0 |
| A list is refused after a second rollback to the same columns | Each rollback marks the name as passed. Not tried; stage it again. | 9cdcfec8 |
| A quiet hour's list is taken on another machine | [No version](quiet-hours-list.md) notes it | 0.2.0 |
| A whole export is refused if a rewrite repeated an earlier output's bytes | It is just like two exports in one command. Not tried. | This release |
| Without times, overwriting an unchanged `day=3/store=1/` is refused if one commit brought all days | A lower outer number counts only from an earlier commit. Not tried. | 84741689 |
| Undoing a correction that lay in the folder beside its original leaves neither, if they are of the oldest day | [Nothing recorded](undone-merged-corrections.md) tells it from a window with two feeds | 0.2.0 |
| Without times, `mon/` stays if it was corrected beside a new day | It is [just like](window-with-wrapping-numbers.md) a job's `current/` | 0.2.0 |
| A window's step is refused beside an earlier removed file of the old day, once the folder has another path | The old day is just like a correction from elsewhere | 84741689 |
| Without times, `day=30/` stays after a backfill with `day=1/`, if the only new files are late ones | Only a new day shows the wrap. [Counting late files](window-after-a-backfill.md) refused sound jobs. | 0.2.0 |
| Without times, `region=2/store=7/day=1/` stays if the stores publish in commits of their own | It is just like a job that overwrites `day=2/run=7/hour=1/` | 0.2.0 |
| Without times, overwriting an unchanged `day=8/` is refused if the first commit brought it with `day=5/`, and no new file lies beside it | It is just like `day=30/` beside `day=1/` | 39dfd6a0; 0.2.0 takes it |
| Without times, overwriting yesterday's unchanged `day=2/region=2/store=2/` is refused every night, and so is `month=3/day=31/` among month ends | The highest region never begins again, so the days pass for stores. Not tried. | This release; 0.2.0 takes it |
| Without times, overwriting an unchanged `day=3/` is refused as a missed `day=2/` arrives, if only `day=1/` is older | It is just like `day=2/` beside `day=1/` and `day=30/` | This release; 0.2.0 takes it |
