# Jobs that gave a folder beside a removal got wrong rows or needless refusals

Independent testers (models) found these in 0.3.0. Each had a twin with the same files and the opposite wish, so no
inference could mend both. They ended when [the command came to say](../../publish-rules.md) what it means, and
`tests/e2e/publish/test_operations.py` has the kinds.

| What happened | It was just like |
|---|---|
| A copy of old bytes went in beside a correction that was later at both ends | [A closed `open.parquet`](copy-beside-any-correction.md) |
| Without times, a window kept `thu/`, `mon/` or `day=04/` | [A job's `current/`](window-with-wrapping-numbers.md), since only integers told an age |
| Without times, it kept `store=2/day=1/`, `day=30/store=2/` or `region=2/store=7/day=1/` | A job that overwrites `month=2/day=1/`, `store=30/day=2/` or `day=2/run=7/hour=1/` |
| Without times, it kept `day=30/` after a backfill, beside only late files | An overwrite. [Counting late files](window-after-a-backfill.md) refused sound jobs. |
| A window that removed two days kept the second, if only the first had left its folder | An overwrite of a later day |
| Undoing a correction of the oldest day left neither state | [A window with two feeds](undone-merged-corrections.md) |
| Overwriting an unchanged `day=3/store=1/`, or a day after a gap, was refused | A window's old day |
| A window's step was refused beside an earlier removed file | Undoing a correction |
| A whole export was refused if a rewrite had repeated an earlier output's bytes | Two exports in one command |
