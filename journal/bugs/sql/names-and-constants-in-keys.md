# Constants, lambdas and REPLACE met the wrong column

**Found.** An independent tester (a model), from DuckDB's later tests and issues. A literal that equalled a constant key of
`ROLLUP` was null in the total. A lambda's parameter lost to a `GROUP BY` alias, a column or a table of its name. `*
REPLACE` dropped the second column of a name. Also, an interval's text was cut after a time, a `BIGNUM` and a `UHUGEINT`
wrapped around, and arrays of two sizes were read out of bounds.

**Cause.** Each was matched by its text, or lacked a check. The fault of `REPLACE` came from the patch `star-replace`, which
was meant only for `USING`.

**Fix.** Each at its place. Where `t.x` is both a table's column and a field of the parameter, it is refused: a bare `x` has
become `t.x` too by then.

**What failed.** `REPLACE` first replaced both columns, as plain DuckDB does. A second independent tester (a model) showed that the
second then passes for the other table's, so it now keeps its own values.

**Cost.** Text that is not part of an interval is an error after a time too.

**Test.** The cases of the patches `wrong-groups`, `wrong-lists`, `wrong-query-parts`, `wrong-casts`, `wrong-numbers` and
`wrong-collations` in tests/e2e/query/test_engine_patches.py.

**Undone.** We then kept the other table's column beside the replaced one. A third tester's overlay,
`* REPLACE (coalesce(f.px, a.px) AS px)`, so had two `px`, and a reader by name got the raw one. That is worse than the missing column,
so we undid it. [A third way](replace-loses-a-column.md) keeps both.
