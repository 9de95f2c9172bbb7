# Some forms of SHOW left out views

**Found.** An independent tester (a model), with `SHOW ALL`, `SHOW -- them` and `FROM (SHOW) LIMIT 9`. `DESC` did so too.

**Cause.** A query is offered only the views that it may use. The host chose them by words, and took a bare `SHOW` for a listing
only if it was the last.

**Fix.** `ShowsTables` reads the engine's tokens, and knows each form that its grammar has for a listing. It does not parse,
since the host also asks it of every definition, outside a query.

**Cost.** SQL that has `SHOW`, `DESC` or the like is cut into tokens once more, if there are definitions.

**Test.** `test_every_way_to_list_the_tables_shows_the_views` in tests/e2e/host/test_definitions.py.
