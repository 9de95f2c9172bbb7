# Bugs that are still open in jobs that give a folder beside a removal

An independent tester (a model) found these. The tests are in `tests/e2e/test_open_folder_jobs.py`.

| What happens | Where | Since |
|---|---|---|
| Undoing a correction that lay in the folder beside its original leaves neither, if they are of the oldest day | [Nothing recorded](bug-undone-merged-corrections.md) tells it from a window with two feeds | 0.2.0 takes the original |
| A copy of old bytes goes in beside a correction that is later at both ends | It is [just like](bug-copy-beside-any-correction.md) a closed `open.parquet` | 0.2.0 |
| Without times, `mon/` stays if it was corrected beside a new day | It is [just like](bug-window-with-wrapping-numbers.md) a job's `current/` | 0.2.0 |
| Without times, `store=2/day=1/` stays if the stores publish in commits of their own | It is just like a job that overwrites `month=2/day=1/` | 0.2.0 |
| A window's step is refused beside an earlier removed file of the old day, once the folder has another path | The old day is just like a correction from elsewhere | 84741689 |
| A list is refused after a second rollback to the same columns | Each rollback marks the name as passed. Not tried; stage it again. | 9cdcfec8 |
| A quiet hour's list is taken on another machine | [No version](bug-quiet-hours-list.md) notes it | 0.2.0 |
| A whole export is refused if a rewrite repeated an earlier output's bytes | It is just like two exports in one command. Not tried. | This release |
| Without times, `store=1/day=30/` stays if one commit brought it with `day=1` | The lower number passes for the older day. Not tried. | 0.2.0; refused before 84741689 |
| Without times, overwriting an unchanged `day=3/store=1/` is refused if one commit brought all days | A lower outer number counts only from an earlier commit. Not tried. | 84741689 |
