# Sound SQL that the engine refuses

Independent testers (models) found these. Each is an error and never a wrong answer, and each has a way round in
[the manual](../../../docs/sql.md). They are rare or would need a long patch, so they stay. Their tests are in
`tests/e2e/query/test_open_engine.py`.

| What happens | Cause | What was tried |
|---|---|---|
| Neither `CASE` nor `FILTER` guards a subquery | A subquery is joined to every row first | Nothing. A guard must change how subqueries are joined, which risks wrong answers. |
| The `HAVING` of `GROUP BY ALL` refuses a key in another spelling, such as `k` for `u.k` after `USING`, or `s['a']` for `s.a`. 0.2.0 answered. | Keys are matched as expressions, as listed keys always were | Making a key of the column, as 0.2.0 did, splits the groups wherever it is not the same key. Taking `k` for `u.k` would be wrong after an outer join, or where their types differ. |
| `WITH t AS MATERIALIZED (... FROM t)` is refused | The binder stops at the CTE that it is defining | Nothing |
| A comparison with a quoted fraction fails if its places and the other side's digits exceed 38, as in `50 > '1e-37'` | Both sides are cast to one decimal | Nothing |
| `upper(j->k)` is refused beside `GROUP BY j->k`, and so is `(SELECT upper(j->'a'))` beside `GROUP BY j` | As an argument the arrow passes for a lambda, so its column matches no key | Nothing |

A `PIVOT` without `IN` was refused beside a CTE with a parameter, which plain use meets. The statement that finds its columns now
gets the values as constants.
