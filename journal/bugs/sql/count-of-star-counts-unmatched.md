# `count(t.*)` counted rows that had no match

**Found.** An independent tester (a model). After a `LEFT JOIN`, a symbol without trades had one.

**Cause.** The parser dropped any lone star from a call, with its table. `json_array(t.*)` was empty for the same
reason.

**Fix.** The patch `star-of-a-table` keeps it. For `count`, src/query/plan/row_counts.cc adds a true column to the
table's side of the innermost join that may lack it. Other functions refuse a star. The PostgreSQL port no longer
searches the SQL's tokens for what the parser dropped.

**What we did not do.** Counting any one column would miss a row of nulls. Putting the table in a subquery, as the port
does, would hide `_file` and change `*`.

**Cost.** A result's column without an alias has another name than `count_star()`.

**Test.** tests/e2e/query/test_rows_as_values.py, against SQLite's row ids.
