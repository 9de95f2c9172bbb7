# Bugs of the engine that are still open

Independent testers (models) found these. Each makes a query fail, and none gives a wrong answer. Their tests are in
`tests/e2e/test_open_engine.py`.

| What happens | Cause | What was tried |
|---|---|---|
| `FILTER` guards no subquery | A subquery is joined to every row first | Nothing. A guard must change how subqueries are joined, which risks wrong answers. |
| The `HAVING` of `GROUP BY ALL` refuses a key in another spelling, such as `k` for `u.k` after `USING`, or `s['a']` for `s.a`. 0.2.0 answered. | Keys are matched as expressions, as listed keys always were | Making a key of the column, as 0.2.0 did, splits the groups wherever it is not the same key. Taking `k` for `u.k` would be wrong after an outer join, or where their types differ. |
