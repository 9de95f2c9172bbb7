# Bugs that are still open in jobs that give a folder beside a removal

An independent tester (a model) found these. The tests are in `tests/e2e/test_open_folder_jobs.py`.

| What happens | Where | Since |
|---|---|---|
| A copy of old bytes goes in beside a correction that is later at both ends | It is [just like](bug-copy-beside-any-correction.md) a closed `open.parquet` | 0.2.0 |
| Without times, `thu/` stays if it is not the table's first folder, as after one commit brought it with `fri/` | It is [just like](bug-window-with-wrapping-numbers.md) a job's `current/` | 0.2.0 |
| Without times, `store=2/day=1/` stays if another store's later days were published before it | It is just like a job that overwrites `month=2/day=1/` | 0.2.0 |
| Without times, `day=30/store=2/` stays once the table has `day=1/` | It is just like a job that overwrites `store=30/day=2/` | 0.2.0 |
| Without times, `store=2/day=04/` stays, and so does `day=30/` after one commit brought it with `day=01/` | A column with leading zeros is text, and only integers tell an age. Not tried. | 0.2.0 |
| A window's step is refused beside an earlier removed file of the old day | The old day is [just like](bug-undone-correction-from-its-folder.md) that file's correction | 0.2.0 takes the removed file again |
| A list is refused after a second rollback to the same columns | Each rollback marks the name as passed. Not tried; stage it again. | 9cdcfec8 |
| A quiet hour's list is taken on another machine | [No version](bug-quiet-hours-list.md) notes it | 0.2.0 |
| A whole export is refused if a rewrite repeated an earlier output's bytes | It is just like two exports in one command. Not tried. | This release |
| Without times, overwriting an unchanged `day=3/store=1/` is refused if one commit brought all days | A lower outer number counts only from an earlier commit. Not tried. | 84741689 |
| Undoing a correction of the oldest day leaves neither state, if 0.2.0 published both before the original was removed | It noted neither's arrival. Refusing would stop every upgraded window that has a withdrawn file. | 0.2.0 takes the original |
| Without times, overwriting the unchanged first folder is refused again after each plain publish, even with no new file | It is just like a window's `mon/`, which [used to stay](bug-window-after-a-backfill.md) | 39dfd6a0 |
