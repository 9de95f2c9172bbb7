# Bugs that are still open in jobs that give a folder beside a removal

An independent tester (a model) found these. The tests are in `tests/e2e/test_open_folder_jobs.py`.

| What happens | Where | Since |
|---|---|---|
| New ratings are refused beside a merged file without parts | Only the ends of its numbers are looked for | 957f57f8 |
| A working copy without an extension that goes fails the publish | It may be one of Hive's files. It is a race, and has no test. | 0.2.0 |
