# Bugs that are still open in jobs that give a folder beside a removal

An independent tester (a model) found these. The tests are in `tests/e2e/test_open_folder_jobs.py`.

| What happens | Where | Since |
|---|---|---|
| Undoing a correction that lay in the folder beside its original leaves neither, if they are of the oldest day | [Nothing recorded](bug-undone-merged-corrections.md) tells it from a window with two feeds | 0.2.0 takes the original |
| A copy of old bytes goes in beside a correction that is later at both ends | It is [just like](bug-copy-beside-any-correction.md) a closed `open.parquet` | 0.2.0 |
| Without times, `mon/` stays if it was corrected beside a new day | It is [just like](bug-window-with-wrapping-numbers.md) a job's `current/` | 0.2.0 |
| A quiet hour's list is taken on another machine | [No version](bug-quiet-hours-list.md) notes it | 0.2.0 |
| A whole export is refused if a rewrite repeated an earlier output's bytes | It is just like two exports in one command. Not tried. | This release |
