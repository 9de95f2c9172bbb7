# The names of a built-in function's arguments were ignored

**Found.** An independent tester (a model). `make_date(year => 2024, day => 3, month => 4)` was 4 March, and
`lag(x, "default" := 0)` took the 0 as its offset. `VARIADIC` was dropped too.

**Cause.** The parser keeps a name only as the argument's alias, which macros and functions like `struct_pack` read, and no others.

**Fix.** A call is refused if a name is one of the function's in another place, or if two names are none of its own. `VARIADIC` is
refused. The check runs on the parsed statement and definitions, since the binder gives aliases of its own.

**What failed.** PostgreSQL's own names, such as `min` and `sec`, were refused at first, as a second tester (a model) found. Five
are now known.

**Cost.** Two names that the engine does not know are refused even in the right order.

**Test.** `test_names_that_would_reorder_a_built_in_functions_arguments_are_refused` and the next in tests/e2e/query/test_sql.py.

**The rest of the kind.** The check now also reaches `query()`, `UNPIVOT ... ON`, window functions, `if`, `ifnull` and functions of
any number of arguments, such as `concat_ws`. A name that the function does not have is taken only if no optional argument is left.

Beside `GROUP BY`, a call without names passed for one with names, which gave a macro other arguments and a struct another field.
Telling them apart in the engine had once broken `round(x, digits := 1)` beside `round(x, 1)`. Now the check removes a built-in
function's names once they are known to be in order, so the engine can compare names strictly. That first broke
`concat(*COLUMNS('s'))`, whose arguments get names from the star; those are known by standing nowhere in the text. A column that is
named after such a call loses the argument's name too.
