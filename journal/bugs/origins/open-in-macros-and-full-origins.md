# Bugs of the engine that are still open

Independent testers (models) found these. The first four make a query fail, and the others give a wrong answer. Their tests are in
`tests/e2e/query/test_open_engine.py`.

| What happens | Cause | What was tried |
|---|---|---|
| `FILTER` guards no subquery | A subquery is joined to every row first | Nothing. A guard must change how subqueries are joined, which risks wrong answers. |
| The `HAVING` of `GROUP BY ALL` refuses a key in another spelling, such as `k` for `u.k` after `USING`, or `s['a']` for `s.a`. 0.2.0 answered. | Keys are matched as expressions, as listed keys always were | Making a key of the column, as 0.2.0 did, splits the groups wherever it is not the same key. Taking `k` for `u.k` would be wrong after an outer join, or where their types differ. |
| `WITH t AS MATERIALIZED (... FROM t)` is refused | The binder stops at the CTE that it is defining | Nothing. Give the CTE another name. |
| A `PIVOT` without `IN` is refused if a CTE in its scope has a parameter | The statement that finds its columns gets none | Nothing. List the values with `IN`. |
| In `5 AS x, x * 2 AS y, list_transform(l, lambda x: y)`, the `x` in `y` is the lambda's, so the answer is wrong | An alias is bound where it is used, from its text | Nothing. Hiding the lambda's parameters meanwhile would misnumber those of a lambda inside the alias. Give the parameter another name. |
| Beside `GROUP BY`, a macro's call with positional arguments is taken for one that names others | The parser does not know the parameters | [Telling them apart](../postgres/twins-and-scopes.md) broke calls that are the same |
| `ARRAY(SELECT * REPLACE (... AS x) ... ORDER BY x)` sorts by the table's `x` | The star is expanded after the keys are copied | Nothing |
| Names of a built-in function's arguments are still ignored in `query()`, in `UNPIVOT ... ON`, in window functions such as `nth_value`, and where one unknown name skips an optional argument | [The check](../sql/names-of-arguments-ignored.md) does not reach them, or has no names to go by | Nothing |

An independent tester (a model) found the following in a reading of the last fixes. The first three are new with them.

| What happens | Cause | What was tried |
|---|---|---|
| In `SELECT abs(x), sum(x) AS x ... GROUP BY 1 HAVING abs(x) > 4`, `HAVING` tests the key, as standard SQL would. DuckDB and 0.2.0 test the sum. | A part that is spelled like a key comes before any alias, even an aggregate's | Nothing. Undoing it would apply `size - 100 AS size` twice again. Give the aggregate another name. |
| A comparison with a quoted fraction fails if its places and the other side's digits exceed 38, as in `50 > '1e-37'` | Both sides are cast to one decimal | Nothing. Cast the text to `DOUBLE`. |
| On the port, `localtimestamp` in a subquery reads an outer column of that name | Only words that start with `current_` come before such a column | Nothing. Give the column another name. |
| A column of text is rounded to the type that it is compared with, so its `'2.254'` equals the decimal `2.25` | Only a constant keeps its places | Nothing. Cast the text to a decimal with enough places. |
| In `j->'a' AS j ... GROUP BY 1 HAVING (j->'a') = '1'`, the arrow is applied twice, so groups are lost | The search for keys skips lambdas, and the arrow is parsed as one | Nothing. Give the item another name. |
| `upper(j->k)` is refused beside `GROUP BY j->k`, and so is `(SELECT upper(j->'a'))` beside `GROUP BY j` | As an argument the arrow passes for a lambda, so its column matches no key | Nothing |
| Beside `GROUP BY struct_pack(x), x`, the field of `struct_pack(z := x)` is named `x` | An argument without a name matches one with any name | Nothing. Name the key's field. |
| `max(COLUMNS(* REPLACE (x * 2 AS x)))` names its column `max(x := (x * 2))` | The alias is used only if the replacement resolves to a column | Nothing |
| On the port, `ARRAY(SELECT DISTINCT unnest(...) ... ORDER BY n)` keeps duplicates if `n` is not the item | The sort key joins the select list, and such a key is not refused | Nothing. Sort by the item. |
