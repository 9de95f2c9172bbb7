# `* REPLACE` over a join left out another table's column

**Found.** An independent tester (a model). With `px` on both sides, `* REPLACE (t.px * 2 AS px)` gave no column for the other's.

**Cause.** The patch `star-replace` gave each replaced name once, which was meant only for the key of a `USING`.

**Fix.** A replacement stands for the first column of its name, and for any other that its expression names. A further one keeps
its values, under its table's name and its own, as `"quotes.px"`.

**What failed.** [Two earlier tries](names-and-constants-in-keys.md). Plain DuckDB 1.4.4 replaces both, so the second passes for
the other table's. Keeping the second as `px` gave it to readers who go by name, and gave an overlay such as
`coalesce(f.px, a.px)` a column too many. Naming it `px_1` hid a query's own `px_1`, as a second tester (a model) found.

**Cost.** Such a query has one more column than in 0.2.0, which a `UNION` or a reader by position notices. Each name keeps its
values. A column that only a subquery of the expression names counts as a further one.

**Test.** The cases of `star-replace`, and `test_replace_gives_another_tables_column_a_name_of_its_own`, in
tests/e2e/query/test_engine_patches.py.
