# Wrong rows that no record tells from right ones

The manual and the changelog admit these. Each has a twin that gives Lacuna the same input and the same record, and for which
today's outcome is right. So a fix would have to refuse or spoil the twin.

| What goes wrong | Its twin |
|---|---|
| A changed file from another `--base` goes in beside what 0.2.0 took, which noted no path | Another feed's file of that name |
| A copy by exports keeps a rewrite by 0.2.0 that was rolled back | The source added one file and removed another |
| `NaT` passes for a time in a file that 0.2.0 wrote again without pandas' metadata | A file that has that time |
| `check` misses the old day that 0.3.0 kept in a window | A day that was loaded again |
| `check` misses files that 0.3.0 put out of order | Files that were named in that order |
| `check` misses metadata that 0.3.0 dropped | Files that had none |
| `sync` takes a folder that a table elsewhere has taken in | That folder before the table existed |
| Files of a Delta checkpoint go by time once their commits are gone | The same files, committed in that order |
| `sym=A/raw/day=5/` gives no `sym` | `env=prod/lake/day=5/` |
| `rows_since` shows no synced deletion | [A poller of new rows](../sync/rows-since-hid-a-deletion.md) |

Two more could be found, and we did not build that. A correction that 0.3.0's sync missed would show if every synced file were read
once more. A list that 0.2.0 staged could be refused, but so would every sound one be, and it lasts only 7 days.

The expected failures are in tests/e2e/publish/test_open_jobs.py and tests/e2e/sync/test_open_folders.py. They have the first and the
fifth row, with today's program in the old one's place, and the last four.
