# Five names and quoted numbers meant something else

**Found.** An independent tester (a model).

| What happened | Cause | Fix |
|---|---|---|
| `price >= '100.004'` kept 100.00, and `size = '1.5'` found 2 | The text was cast to the column's type | If that would round it, both sides get its places, as [times do](text-cut-in-comparisons.md) |
| A column named `"user"` was `duckdb` in a subquery, and so was such an alias in `HAVING` | The function of that name came before outer queries and aliases | It comes last. Names like `current_date` keep their order, since a bare use of the word names its column so. |
| `[price * 2 FOR Price IN l]` read the table's `price` | Parameters were compared by case as columns got their tables | They ignore case |
| `max(COLUMNS(* REPLACE coalesce(b, a) AS a))` was named `b`, and `RENAME` was ignored there | The name was that of the first column inside | It is the alias |
| `* SIMILAR TO 'bid'` gave `bid_size` too | It became `COLUMNS('bid')`, which matches a part | It matches the whole name |

**What failed.** Nothing. [A column of text](text-cut-in-comparisons.md) was mended later, and so were two more names. `COLUMNS` gave no
name to a replacement that was not a column. In `5 AS x, x * 2 AS y, [y FOR x IN l]`, the `x` in `y` was the lambda's. Hiding the
lambda while the alias is bound would misnumber the lambdas inside it, so only its parameters' names are hidden.

**Cost.** Such a quoted number is an error beside a value that has no room for its places in 38 digits.

**Test.** `test_a_quoted_number_is_compared_whole` in tests/e2e/query/test_sql.py, and the cases of `wrong-value-names` in
tests/e2e/query/test_engine_patches.py.
