# Two refusals did not name their cause

**Found.** They were testers' (models') leads, which we reproduced.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| A spill on a disk that had just filled failed as `engine_io`, and a sort as `bad_sql` | The engine's exception did not say that it was for lack of room | Both are `disk_full` | `test_a_spill_on_a_full_disk_is_refused_as_that`, `test_a_publishers_sort_on_a_full_disk_is_refused_as_that` |
| After an interrupted restore, a publish to one of its tables failed with "keeps changing" | The catalog has the table's state, and withholds it from the ledgers | It says to run the restore again | `test_a_publish_to_a_table_that_a_restore_has_not_released_says_so` |

There is no cost.

**Leads that held.**

- A restore of 100 tables that was killed with the origins, while tables were withheld, finished when it was run again.
- A slow repair of a table that was dropped for good and made again left none of the old files after two seconds.
