# Filters that should only save bytes caused refusals

**Found.** An independent tester (a model), before filters were released. 0.3.0 has none of these faults.

| What showed | Cause | Fix |
|---|---|---|
| After a pinned search by one id, adding a condition on another id was refused offline | The new column's filters had to be fetched before the held ones got their turn | Held filters go first |
| After a search for ten ids, adding a bound or a `LIMIT` was refused offline | With fewer row groups, a rule judged the held filters not worth their bytes | The rule is gone |
| With all data intact, a lost or damaged filter file failed searches and every backup, while `lost` listed nothing | Only a filter file's footer could be done without | Both go on without the file, and a restore makes it again |
| The pinned top rows of a join over `UNION ALL` were refused offline in a quarter to a half of tries | The branches raced for the last key, so the chunks depended on timing | A scan under a union does not sift by that key, and branches that stop at it run in turn |
| A pinned join with two more conditions was refused offline | The engine swapped its sides | [Other sides are tried](../../filters-first.md#narrowing-a-join-offline) before a refusal |
| The top rows of a join that read more than `disk_budget` took 5 s, against 0.3 s. A rare filter over 1,500 files ran out of 256 MB. | A query kept the fills of its own earlier trials | It lets go of them before each wave |

**Tests.** tests/e2e/query/test_doing_without_filters.py has all but the last, which shows only
in a wall time or with a large table.
