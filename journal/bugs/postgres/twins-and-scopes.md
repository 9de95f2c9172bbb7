# Calls were taken for their twins, and `PIVOT` read another CTE

**Found.** An independent tester (a model).

| What happened | Cause | Fix |
|---|---|---|
| Beside `GROUP BY`, `shift(x, up := 5)` got the value of `shift(x, down := 5)` | Calls were compared without the names of their arguments | The names count |
| `ORDER BY first(x ORDER BY y NULLS FIRST)` sorted by a selected `first(x ORDER BY y)` | Nor did the place of nulls count | It does |
| `PIVOT` took its columns from an earlier CTE of the same name, and lost rows | The query for the columns got every CTE so far, and the first of each name | It is wrapped in each `WITH` that is around the `PIVOT` |
| Under `WITH RECURSIVE`, a timestamp below a date lost its time of day | Only numbers were checked for rounding | A cut to a date is an error too, also in `list_reduce`, `lag` and `lead` |
| Any parameter beside a `PIVOT` that finds its columns was called unused | We overwrote the statement's list of them with an empty one | It stays. One in a CTE or the source is still refused. |

**What failed.** At first a name also differed from none. A second tester (a model) showed that `f(*COLUMNS(...))` and
`f(x, n := 1)` then missed their keys, so now both arguments must have one. A `UNION` under `WITH RECURSIVE` still has the types of its first part even if it does not read itself, and so
is refused where PostgreSQL would widen it. A macro can read a CTE, so the parser can't tell.

**Cost.** None.

**Test.** The cases of `wrong-twins` and `unrounded-steps`, and `test_a_pivot_finds_its_columns_in_the_ctes_of_its_scope`, in
tests/e2e/query/test_engine_patches.py.
